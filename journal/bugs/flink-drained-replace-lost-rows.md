# A drained `REPLACE TABLE` lost rows

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** `stop --drain` replaced the table with the 260 of 100,000 rows that had been read.

**Cause.** Draining ends an operator's input just as the last row does.

**Fix.** The sink makes no table at a savepoint that drains. A job with no checkpoints commits before that barrier comes, so it asks its coordinator whether a savepoint has begun, and fails if so.

**Test.** `ReplaceTest.drainedJobsReplaceNothing`.

**Cost.** With no checkpoints, the job also fails if the barrier of its latest ordinary savepoint has not reached the sink by the last row.
