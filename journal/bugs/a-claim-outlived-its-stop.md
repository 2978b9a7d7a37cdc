# A writer skipped batches after a second restore had ended its stop

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** Under a load of restores and kills, two writers each left out a few batches, with no error.

**Cause.** A restore had brought back later batches, so the stopped writer claimed its name and was told the last of those. A second restore went back to the writer's own place, which ended the stop. The instance then sent the batch after the one that it had been told.

**Fix.** A restore that ends a writer's stop shuts out an instance that has claimed the name and saved nothing. One that saved the last batch knows its place, and goes on.
If the restore brings batches back instead, that instance's first batches have the numbers of those. So an instance that is shut out is not given an earlier instance's commit as its own, if a retained restore ever went back before that commit.

**Test.** `test_a_restore_that_ends_a_stop_shuts_out_whoever_claimed_during_it` and `test_a_claims_next_batch_is_no_repeat_after_the_restore_is_undone`.

**Cost.** Such an instance gets `FencedError`, and must claim again.
