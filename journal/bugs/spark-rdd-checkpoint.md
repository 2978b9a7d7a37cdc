# A write from a checkpointed RDD undid other writes

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A table's RDD was checkpointed, another writer upserted a row, and an overwrite from that RDD took the upsert away.

**Cause.** An RDD was traced by its parents, which it forgets once it is checkpointed.

**Fix.** `RddReads` listens to the start of each job, which lists the RDDs and their parents, and keeps the reads of each that may be checkpointed. A job with no partitions lists none, so a query of a lake always has one partition at least. [Collected values](../limits/W17-values-that-leave-spark.md) still cannot be traced.

**Test.** Spark's `RddCheckpointsTest`.

**Cost.** A thread in the driver. The snapshot behind a checkpoint in files stays in memory until the context ends, unless a frame is made of that RDD.
