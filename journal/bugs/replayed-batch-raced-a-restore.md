# A batch that was saved again was doubled by a racing restore

**Showed.** A restore undid a Spark stream's batch, and the replay raced a second restore. If that brought back the first copy, the table had both. If it did not, the next replay saved a third beside the survivor.

**Cause.** The [second copy](D32-stream-after-a-restore.md) rests on what the restores so far have done, but was committed as an append, which rests on nothing.

**Fix.** It has the version at which it was found undone for its basis, and is an insert of no keys. By the committer's rules as they were, that conflicts with a restore in either order, and with nothing else.

**Test.** `test_a_batch_that_is_saved_again_is_not_doubled_by_a_racing_restore`, `test_a_batch_is_not_saved_again_past_a_restore_that_brings_it_back`.

**Cost.** Such a batch refuses a racing restore, for "key". If the restore comes first the engine tries again.
