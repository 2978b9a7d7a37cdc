# Spark's overwrite gives every column, and its source runs once

Two guesses about Spark's plans each left a narrower bug whenever they were mended. Both are gone.

## Which overwrites erase a column by mistake

An overwrite from a frame that was older than a column [nulled that column](bugs/spark-old-frame-erased-a-column.md). The first fix searched the plan for a read of the table that lacked it. That missed a SQL view, a checkpoint, an RDD and a `LATERAL` subquery. The first three look exactly like a job that chose its columns, so no better search exists.

Now no plan is searched. An overwrite is refused if it leaves out a column in which a row that it replaces has a value. `NULL AS c` says that the job means it.

| Option | |
|---|---|
| Refuse every overwrite that leaves out a column | Needs no read, but stops each older job on the day that a column is added, while that is still empty. Not built |
| Refuse if any row of the table has a value | Stops a backfill of old partitions, which loses nothing. Not built |
| Refuse if a replaced row has one | Chosen. It costs one count for each column that is left out, and nothing if none is |

The count is made at the version that the overwrite replaces, so a rival who gives the column a value later conflicts with it as any change of its rows does. A dynamic overwrite and a stream in complete mode are checked as they commit, since only then do they know their range or their batch's token. A repeat of a saved batch saves nothing, so it is not refused. A struct that lacks a field counts as left out, because a condition cannot name a field.

## Which sources give the same keys twice

A statement claims the keys that it only looked for, and listed them by running its source again. `Reruns` judged which sources could be trusted with that. It had to trust an RDD's functions, because PySpark makes even a frame from a list with them, and UDFs, which count as deterministic unless marked. Either could then [hide a key](bugs/spark-source-that-runs-code.md). The second run also doubled accumulators, `observe` and `numInputRows`.

Now a source is read again only if it is scans, projections, filters and unions, with built-in expressions. Any other is checkpointed on the executors, and the statement and the list both read that. Joins, aggregates and limits are checkpointed too: `first`, a tie and a limit may all choose other rows the next time.

- **The plan is changed as Spark plans the write,** when subqueries have become joins. The optimizer's hooks come before that.
- **The checkpoint is taken only when the write starts.** With adaptive execution, to ask a plan for its RDD runs its stages, so `EXPLAIN` would have read the source. `Checkpoint` is an RDD that stands in until then, and `Lineage` sees through it, so a source that copies its own table is still checked against that version.
- **A UDF in the join's condition** is moved into the source, if the join works it out for every row. Beneath an `OR` it may be guarded, so there the statement claims the range that it scanned.
- **Runtime filters** narrow a source to the table's keys, and so hid the others. They are taken out of what is listed, where they used to make the statement claim a range.
- A cache would have been simpler, but Spark computes again what a cache has lost, which is the very bug. A lost checkpoint fails the statement, and nothing is saved.

A merge from JDBC, a random expression or `mapInArrow` now conflicts only on its keys, and can yield. It used to be refused by every racing change. Upserts, overwrites, streams' sinks and tables with no key list no keys, and take no checkpoint.

A wrong guess in the test: a UDF in the source was still called twice for each row. That was Spark, which infers a filter `IS NOT NULL` from the join and calls the UDF there too. The key that the join uses is the one in the checkpoint.

Speculative tasks can each store their own rows for one partition of a local checkpoint. If the source varies, the list then has other keys than the join had. So the driver takes a checksum of each partition, and a task that reads other rows fails. That costs one more job, and a second pass over the stored rows for each read. To refuse `spark.speculation` would have stopped statements whose sources do not vary. The test replaces a stored partition, and starts no speculative task.

`ErasuresTest` and `CheckpointsTest` have the cases.
