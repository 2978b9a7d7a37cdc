# A write from Spark's cache undid other writes

**Found by** an independent test of engines, run by a model.

**Showed.** An overwrite from a cached frame erased later upserts.

**Cause.** Spark replaces the scan before the catalog sees it.

**Fix.** An extension traces the plan through caches, checkpoints and RDDs to the versions read. `REPLACE TABLE` is checked before Spark drops the caches. [A broadcast join](spark-rdd-of-a-broadcast.md) needed more. Rows that the driver collected, and an RDD that cut its own lineage, cannot be traced.

**Test.** Spark's `InputsTest`.

**Cost.** A write from an older copy plans the changes since.
