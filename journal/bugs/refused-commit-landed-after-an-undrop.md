# An engine's commit that was refused for a drop could land after an undrop

**Found by** a review of the code, made by a model.

**Showed.** A commit got a 404 as its table was dropped. After an undrop, a second copy of the request was saved.

**Cause.** A commit is barred in the log before it is refused, but a dropped table was taken to need no bar.

**Fix.** Only a table that is dropped for good goes without.

**Test.** `test_a_commit_that_was_refused_for_a_drop_is_not_saved_after_an_undrop`.

**Cost.** One record for each such refusal.
