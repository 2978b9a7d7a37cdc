# Spark's overwrite from an old frame erased a later column

**Found by** an independent test of the clients, run by a model.

**Showed.** A frame of a table was made a view. The table gained a column with values. `INSERT OVERWRITE v SELECT * FROM v` then nulled them all, and so did `writeTo(t).overwrite` of a frame that was derived from the old one.

**Cause.** Spark reloads the table under an old frame, but keeps the frame's columns. The write had read the newest version, so no check found it outdated.

**Fix.** The first refused an overwrite if a read of its own table lacked the column. An independent test, run by a model, got past it by a SQL view, a checkpoint, an RDD and a `LATERAL` subquery. Now [an overwrite must give every column that has values](../spark-runs-once.md).

**Test.** `ErasuresTest`.
