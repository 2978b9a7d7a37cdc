# What Spark collected from a cache did not count as read

**Found by** an independent test of the fixes to the connectors, run by a model.

**Showed.** A job ran `cache().collect()` on a table of numbers, another writer updated a row, and the job's upsert undid that. So did `toPandas()` and `rdd`.

**Cause.** `TracedRows` was put on top of no plan that can give columns, since Spark puts a step above those to turn them into rows. The scan of a cache of numbers can give both, and gets no such step.

**Fix.** It goes on top of any plan that can give rows.

**Test.** `DriverReadsTest.rowsThatWereCollectedFromTheCacheUndoNoWrite`.
