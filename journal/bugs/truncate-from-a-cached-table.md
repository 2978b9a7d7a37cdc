# Spark's `TRUNCATE` reported success, and left rows that were older than it

**Showed.** With `cache-enabled=true`, Spark's default: a query, an append, and then `TRUNCATE`, `DELETE` or `INSERT OVERWRITE`. The appended rows stayed. [The fix of D1](D1-overwrite-erases-appends.md) caused it.
That fix also missed an overwrite of part of a table that wrote no rows, which still erased a racing append. And with no cache, `TRUNCATE` left the new row of a racing update, and an overwrite with no rows took those that a racing restore had brought back.

**Cause.** Rows newer than the engine's load were taken to have raced its job. A cached load is older than the job.

**Fix.** A Spark that may cache is [refused as it connects](D1-overwrite-erases-appends.md#a-handle-that-threads-share).
Every commit of Spark's that adds no file is now dated by its client's loads, and conflicts as an overwrite does if it has missed rows. The load for its next attempt no longer passes for a read when it finds the same version.

**Test.** `test_spark_races.py`, with Spark.

**Cost.** Spark needs a header that says that its cache is off. `examples/spark-submit` sets it.

**Tried.** Telling the cases apart. A `TRUNCATE` and an overwrite from the table's own rows that writes none send the same requests, and one must take the rows that the other must leave.
Then taking a client that opens a table twice in 30 s for one with no cache. That worked, but `REFRESH TABLE` makes a client with one do the same.
