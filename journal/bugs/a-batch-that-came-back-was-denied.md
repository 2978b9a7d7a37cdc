# A batch that a restore had brought back was said never to have been saved

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** After a restore, a `resume` and a restore that brought the batches back, a repeat of one got `FencedError` once the table had a new checkpoint.

**Cause.** The search for the first commit began at a checkpoint in which the writer's own place was earlier. It overlooked the later place at which that writer was stopped.

**Fix.** The search goes by the later of the two.

**Test.** `test_a_batch_that_was_brought_back_is_found_behind_a_checkpoint`.

**Cost.** None.
