# Flink gave a keyed table a key's older append

**Found by** a review of the order in which streams give their rows, by a model.

**Showed.** A job followed a table with no key, and wrote it to one with a key. With three subtasks, three keys of 30 kept an older row.

**Cause.** Only a source that gives updates or deletes was read by one subtask. Two commits of appends went to two subtasks, whose buffers reached the sink in any order.

**Fix.** A sink with a key asks one subtask to follow each table whose rows reach it through no step with state. If Flink deals those rows out, as it does behind `scan.parallelism`, they all go to one subtask. No operator changes, so savepoints still fit.

**Test.** `UpdatesTest.keysKeepTheOrderOfTheirAppends`.

**Cost.** Such a copy is read by one subtask, as that of a table with a key is. An aggregate's source still has all of them.

**Open.** A compaction by partition or by a sort reorders the rows that a job starts with, and a query that ends is read by all subtasks. Spark sorts such rows by their ids, but a Flink source has no step that could. To refuse them would stop every copy of a compacted table, though most have each key once.
