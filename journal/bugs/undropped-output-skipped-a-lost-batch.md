# A subscriber skipped a batch that its undropped output had lost

**Found by** an independent test of repairs and backups, run by a model.

**Showed.** An output was dropped and undropped, and its log lost the last batch. `repair` and `verify` exited with 0, and that batch never came again.

**Cause.** The drop handed the place back to its record, which then no longer named the output. So the place did not go back with the rows.

**Fix.** Only the purge hands places back, when the drop can no longer be undone.

**Test.** `test_a_batch_that_an_undropped_output_has_lost_comes_again`.

**Cost.** An output that is damaged after its drop needs [a copy of the place](place-went-with-a-dropped-output.md).
