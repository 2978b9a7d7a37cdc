# Flink gave a keyed table a key's older append

**Found by** a review of the order in which streams give their rows, by a model.

**Showed.** A job followed a table with no key, and wrote it to one with a key. With three subtasks, three keys of 30 kept an older row.

**Cause.** Only a source that gives updates or deletes was read by one subtask. Two commits of appends went to two subtasks, whose buffers reached the sink in any order.

**Fix.** A sink with a key asks one subtask to follow each table whose rows reach it through no step with state. If Flink deals those rows out, as it does behind `scan.parallelism`, they all go to one subtask. No operator changes, so savepoints still fit.

**Test.** `UpdatesTest.keysKeepTheOrderOfTheirAppends`.

**Cost.** Such a copy is read by one subtask, as that of a table with a key is. An aggregate's source still has all of them.

## The rows that a job starts with

**Showed.** That fix left the first rows in the order in which they are stored, and a query that ends to all subtasks. After a compaction by a sort, all 30 keys kept the oldest of their 71 rows. In batch mode no compaction was needed.

| Option | Outcome |
|---|---|
| Refuse a table whose rows may be out of order | Not built. It would stop every copy of a compacted table, though most have each key once |
| Carry each row's id to the sink, as Spark does | Not built. A sink cannot add a column to a plan that is made |
| Have the sink fail at a key that comes twice | Not built. It would keep every key across checkpoints, and give no answer where one exists |
| **The core cuts splits that give their rows oldest first** | Chosen |

**Fix.** `Scan::splits_oldest_first` keeps files whose ids interleave in one split, and shares out no file's row groups. A split with a compacted file sorts by id with compaction's own sort, which spills. Its order is the same each time, so a reader resumes it by a count as it does any other. A split of an older checkpoint lacks the flag, and is finished as it was begun.
Queries that end ask for the same, in batch mode too. There an aggregate has no state, so it is known by its name, and its source keeps all its subtasks.

**Wrong guess.** Every step with state seemed to make an order of its own. But behind `scan.old-rows` Flink puts a `SinkMaterializer` ahead of the sink, which keeps each key's last row. The test of that case still failed, so it now counts as keeping the order.

**Test.** `AppendOrderTest`, and `splits_give_rows_oldest_first_however_they_are_stored` in `tables/splits.rs`.

**Cost.** One subtask reads a copy that all used to share, and a sorted table spills whole. Five million rows of two integers, sorted by the other, took 2.7 and 2.1 s of processor time to read in order, against 0.6 and 0.2 s as stored, in a build with light optimisation. No whole job was timed. `unordered-rows` gives the old plan back.
