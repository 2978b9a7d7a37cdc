# A Flink query's scans read different versions

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A batch join saw half of a transaction, and `WHERE v = (SELECT MAX(v) ...)` on one table gave no row.

**Cause.** Each scan asked for the latest version when it started.

**Fix.** Scans gather their tables' names while the job is built. The first to start takes one snapshot on the JobManager, and each keeps all its versions in checkpoints. To choose them while planning would be simpler, but a compiled or cached plan would then read the same rows at every run. That is done only with batch job recovery, which keeps a finished scan's rows without its state.

**Test.** `theScansOfQueriesAreOneSnapshot` and `plansRunAgainAndOldVersionsAreWrittenBack`, in Flink's `IsolationTest`.

**Cost.** A query of several tables fails if one is renamed between its planning and its start. A `LakeSource` of the latest rows reads those at the job's start, and no longer those at the call of `read`.
