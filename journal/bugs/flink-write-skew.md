# Flink took no notice of a serializable table that it only read

**Found by** an independent test of the connectors, run by a model.

**Showed.** A job set `a` to `b + 1` while a serializable transaction set `b` to `a + 1`. Both tables were serializable, and both writes were saved.

**Cause.** Only the scans of the sink's own table were conditions of its commit.

**Fix.** Each scan of a serializable table in the sink's lake is a `Premise` of every commit of a query that ends. A table counts if it is serializable when the job is planned.

**Cost.** A copy from a busy serializable table must name a version, as in Spark. A job with checkpoints keeps those that it saved before the change.

**Test.** `IsolationTest.serializableTablesThatAreOnlyReadAreMinded`.
