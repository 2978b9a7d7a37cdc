# Spark's driver reads, Flink's new refusals, and both after a restore

A model that wrote none of them tried the fixes to the two connectors for about 20 minutes. Spark was a process of its own, mostly with two executor processes. Flink was one process with two task managers. The lakes were in folders, and nothing was killed or paused.

## Found

| What | Now |
|---|---|
| [A `collect()` of a cached table did not count as a read](../bugs/spark-collect-of-a-cache.md), so a write of it undid another's | Fixed |
| [A second look at a range was dropped](../bugs/spark-second-look-was-dropped.md), so a deleted row came back | Fixed |
| [Two threads that shared a cache lost an update](../bugs/spark-threads-shared-a-cache.md) | Fixed |
| [A stream skipped its undone batches after a resume](../bugs/spark-sink-went-on-after-a-resume.md), if the restore had kept none | Fixed |
| [A Flink query of a serializable table was refused when half saved](../bugs/flink-serializable-source-half-saved.md) | Fixed |
| [A table's only writer was refused](../bugs/spark-many-reads-forgot-own-commits.md) after many lookups, or a count of its checkpoint | Fixed |
| After a resume, Flink called a state that was ahead of its table older, and advised the latest checkpoint | The error says which it is |
| Two Spark streams that copy keyed tables into each other undo writes, as two Flink jobs did | Open, in Spark's `KnownIssuesTest`. Spark's sinks would need Flink's notes |

## What held

- Eleven ways for a value to reach the driver, among them scripts, `EXECUTE IMMEDIATE`, a pivot and an empty join, and seven kinds of write after one, with a key and without.
- Twelve shapes of frame in a dynamic `saveAsTable`. Each replaced only its partition, or was refused.
- 26 views with stars, pivots, pipes, recursion and subqueries, across a replace that reordered and added columns.
- A checkpoint and a view of 0.4.0 in Spark, with a batch to repeat, and a savepoint of 0.4.0 with three sinks in Flink.
- Both engines after a restore of their output: refused, then going on with `--skip`, or writing again from a checkpoint of that time.
- 19 ordinary shapes of Flink query into a table with a key met no new refusal, in batch mode or with mini-batches. Only their starts were tried.

## The tests that the fixes changed

| Test | Verdict |
|---|---|
| Spark's `InputsTest` and `RddCheckpointsTest` call `forget_reads()` | As strict. Without it the driver's reads would refuse their writes, and hide a fault in tracing copies |
| Spark's `ModelTest` calls it after a stream | Its rows are checked as before. It does show that a session must now call it after its own stream has written |
| Spark's `KnownIssuesTest` lost two cases | Both are turned round in `DriverReadsTest`, which asserts the refusal and the row |
| Spark's `UsageTest`, and Java's `TablesTest` | Each asserts more |
| Flink's `DecimalsTest` allows `split-sources` | As strict, since its branches have keys of their own |
| An independent check of `sink.replay-from` asked the table for the version to restore | As strict. It is no longer needed, as [plain copies now take no extra version](../bugs/flink-two-jobs-in-a-cycle.md) |

## Leads

- `saveAsTable` passes over the session's `spark.sql.sources.partitionOverwriteMode`, and replaces every partition. The manual now says so.
- A read at `TIMESTAMP AS OF current_timestamp()` is a named time, so a write of its values is not checked.
- From reading: one adaptive frame that a second thread collects again is still held against the first, and a job that counts a table and overwrites its own partition beside a rival is refused after 128 rounds.
- From reading: a `foreachBatch` that counts a batch which was joined with a serializable table is refused once that table changes.
- Not tried: Flink's JobManager as a separate process, faults under load, a return to a backup, and the Java library by itself.
