# A Flink job with no checkpoints was left half saved

**Found by** a review of the known issues, by a model.

**Showed.** A batch job that failed, or conflicted on the table that it read, had saved its other tables.

**Cause.** Each sink committed when its own input ended.

**Fix.** `JointEnd` counts a lake's sinks as the job is submitted. Each leaves its rows with the JobManager and finishes, and the last commits them all. None waits for another, which may need its slot. A stream with no checkpoints does the same if it reads a table that it writes. It then takes no savepoint, since a finished sink has no state in one.

**Test.** Flink's `IsolationTest.jobsThatConflictSaveNoOtherTable`, `batchJobsThatFailSaveAllOrNothing` and the two after them.

**Cost.** A table gets its rows only when the job's slowest sink ends, so its `grace` must cover the whole job.

With `execution.batch.job-recovery.enabled`, a new JobManager does not run finished sinks again, and would lack their rows. That and every other job whose tables would commit apart [is now refused, or saved whole](../flink-refusals.md).
