# A batch was saved again behind a queued restore that brought it back

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** While a rename waited for its verdict, a restore undid an earlier one, and a stopped writer sent its undone batch again. The table had it twice.

**Cause.** Later writes waited only for a queued restore that stops a job. One that stops none still ends the earlier stops, and the batch was judged before that.

**Fix.** Later writes wait for any queued restore.

**Test.** `test_a_batch_is_not_saved_again_behind_a_queued_restore_that_brings_it_back`.

**Cost.** They had to wait for the same verdict already, but now do so outside the queue.
