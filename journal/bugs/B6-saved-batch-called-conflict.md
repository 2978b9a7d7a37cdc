# A saved batch that is sent again is called a conflict

**Showed.** A writer repeated its last batch after a new instance had claimed its name, and was told of a conflict, which means "not saved".

**Cause.** The committer looked at the epoch before the sequence.

**Fix.** It looks at the sequence first. A writer that is shut out then finds that batch in history: it gets its first commit if the batch was its own or an earlier instance's, and the conflict if not.

**Test.** `test_an_instance_that_is_shut_out_is_told_which_of_its_batches_were_saved`.

**Cost.** A read of history, for such a writer only.
