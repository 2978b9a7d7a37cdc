# What has reached Spark's driver counts as read

A program collects a row, another writer changes it, and the program writes back a value that it worked out from the old one. No rule can tell that from a program which only looked, and [an earlier attempt to guess](limits/W17-values-that-leave-spark.md) both refused right programs and lost writes. So nothing is guessed now. Every read that leaves a plan is kept, and only the program can give it up, by `CALL forget_reads()`. `REFRESH TABLE` was weighed for that, but programs call it by habit just before they write.

## The rule, and how it was narrowed

| Step | Why |
|---|---|
| A read is a version and the range of its scan | A job that keeps its own row in a shared table must not be refused for the others' rows |
| The reader's own commits are left out. What is kept is the gaps between them | Otherwise a table's only writer would be refused at its second write. To forget a read at a write would lose a later write |
| A gap counts only if the ids of the rows in the range differ at its two ends | That needs no new call of the core, and passes over compactions. A gap must [end at every read](bugs/spark-second-look-was-dropped.md) |
| A write that goes by ranges is refused only if the gap also changed its own range | A job that counts a table and overwrites its own partition goes on |
| A write that goes by keys is checked as `since` the first such gap | Only the core knows the write's keys |
| Each read is kept for its session and for its thread | With the session alone, one thread's write would be the other's own commit. With the thread alone, a value could pass to a worker |
| A streaming query has reads of its own | `foreachBatch` mixes two sessions, and a look in a notebook must not stop a stream |

A driver keeps 64 ranges for each table and 128 gaps for each. Beyond that it joins them, and a joined gap counts if any row of the table has changed in it. A write by a session that has looked at nothing makes no more requests than before.

A checkpoint runs its plan just as `rdd` does, and Spark tells them apart only afterwards. So its reads are noted and then taken back. `CACHE TABLE` counts its rows for nobody: at first that refused the next `UPDATE`, and it is now left out. An RDD counts even if no action follows, since its actions pass no hook that knows the session.

## What lands

Each job ran ten times in one PySpark session. A rival changed another key or partition between each look and its write. Before, all ten landed in every row.

| Job | Landed |
|---|---|
| The only writer counts, and overwrites or merges | 10 |
| It counts, and appends beside a rival | 10 |
| It reads its own row, and updates or upserts it beside a rival | 10 |
| It counts, and updates its own key by a condition beside a rival | 10 |
| It counts, and overwrites its own partition beside a rival | 10 |
| It counts, and merges a new key beside a rival | 10 |
| It overwrites the whole table beside a rival, with no look | 10 |
| It counts, and merges the same key of its own each time beside a rival | 1 |
| It counts, and overwrites the whole table beside a rival | 0 |

The last is the very case that loses data. The one before it is a false refusal: `since` takes one version, so it also meets the job's own later commits. To mend that, the core would have to take a list of gaps. Both jobs land if they call `forget_reads()` first, or count a version that they name.

A write was refused after each of `toPandas`, `toArrow`, `rdd.collect`, `toLocalIterator`, `take`, `show`, `isEmpty`, `approxQuantile`, `foreach` and `describe`, and none had been before. The machine was too busy for timings.

## What is left

A value that was collected before a streaming query began is not held against the writes of its `foreachBatch`, which Spark's `KnownIssuesTest` shows. Nor is one that passes from one session to another, or through files or another table.
