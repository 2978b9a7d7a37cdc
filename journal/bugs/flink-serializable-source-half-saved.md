# A Flink query of a serializable table was refused when half of it was saved

**Found by** an independent test of the fixes to the connectors, run by a model.

**Showed.** A query that ends ran with checkpoints, and a serializable table that it had read changed. It failed with 10 of its 60 rows saved. The error said to run it again with no state, which would save those twice.

**Cause.** [The check of such tables](flink-write-skew.md) was made at every commit, but a sink held its rows back only if it read its own table.

**Fix.** It holds them back for either kind of read.

**Cost.** Those rows appear only at the query's end. With checkpoints, such a job is refused if it has another sink in the lake, which would be saved without it.

**Test.** `IsolationTest.queriesOfSerializableTablesSaveNothingAtCheckpoints`.
