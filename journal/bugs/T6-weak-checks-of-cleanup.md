# A test demanded that `verify` be silent, and the mutant of the summary had been made coarser

**Showed.** The key index's test required `verify` to say nothing of a run that lacks a part. `erase-summary-stays` broke every write of a hint, so nothing showed that cleanup's own is needed.

**Cause.** In the simulation the last checkpoint's hint always erased the summary before cleanup had to.

**Fix.** The test requires the run to be counted. After its last cleanup the simulation puts the old hints back, as a paused committer may, and a routine run must erase them. The mutant again removes only cleanup's write.

**Test.** `a_damaged_object_is_reported_and_like_a_missing_one_is_rebuilt`, `a_summary_that_lands_after_the_last_checkpoint_is_erased_too`, and the mutant.

**Cost.** One more vacuum in each simulated run.
