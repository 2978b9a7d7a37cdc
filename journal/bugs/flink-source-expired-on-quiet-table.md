# A Flink source that was never behind could not resume

**Found by** an independent test of the connectors, run by a model.

**Showed.** Its table was compacted and then had no rows for one retention. After a short stop, the job failed with `ExpiredException`.

**Cause.** Checkpoints held the last version that had rows, which expires once a later one exists.

**Fix.** A subscription says which version it has passed, and checkpoints hold that.

**Test.** `ResumingTest.sourcesResumeOnTablesThatWereOnlyCompacted`.
