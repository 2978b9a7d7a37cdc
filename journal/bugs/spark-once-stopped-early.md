# `Trigger.Once` stopped after one limited batch

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** With `maxBytesPerTrigger`, a run gave 3 of 7 rows and ended.

**Cause.** A source went by its own option, though Spark lifts the limit for a run of one batch.

**Fix.** `Triggers` takes each source's limit from the run.

**Test.** Spark's `StreamsTest.aRunOfOneBatchReadsEverythingWhateverItsLimit`.

**Cost.** None.
