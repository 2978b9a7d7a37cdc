# An engine's rewrite could wait without end for another request's lock

**Found by** a review of the code, made by a model.

**Showed.** While one load was stuck in building a table's metadata, a rewrite of that table never got an answer.

**Cause.** `files_shown` waited for the lock on the table's metadata with no deadline.

**Fix.** It waits five seconds, and then reads what it needs from the bucket.

**Test.** `a_rewrite_does_not_wait_for_a_stuck_load_for_ever`.

**Cost.** None.
