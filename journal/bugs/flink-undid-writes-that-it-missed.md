# A Flink job that read its own table undid other writes

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` dropped the appends, updates and deletes that were saved while it ran. `INSERT INTO t SELECT id, v + 1 FROM t` lost an update and revived a deleted row, even in a serializable table.

**Cause.** The sink knew nothing of what its query had read. Its upserts and its drop were blind.

**Fix.** The sink learns the version from the job's snapshot, and keeps it in checkpoints. Its upserts go with `since`, and a serializable table also checks the scanned range. A replacement's drop has read every row, so the committer refuses it after any change. The job then fails without a restart, since its rows would be as stale again.

**Test.** Flink's `IsolationTest`, which also has the writes that must not conflict, and a restore from a savepoint.

**Cost.** Such a sink saves nothing until its input ends, or it would conflict with its own commits. So [some jobs with further sinks are refused](flink-job-was-left-half-saved.md).
