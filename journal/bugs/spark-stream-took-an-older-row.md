# A Spark stream gave a keyed table a key's older row

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** `readStream.table` of a partitioned table that had been compacted, written to a table with a key, left some keys with an older row.

**Cause.** The first batch came in the order of the files, and the sink takes a key's last row. Compaction orders rows by partition, or by `sort_by`.

**Fix.** If the sink is a lake's table with a key, and any file has been rewritten, Spark sorts that batch by row id. Spark's optimizer removes a sort beneath a join, so the id is carried through joins with static tables, and the sort follows the last. Splits by ranges of ids would need no shuffle, but each would read a part of every partition.

**Test.** `StreamsTest.aKeysNewestRowWinsAfterCompaction` and `aKeysNewestRowWinsThroughJoins`.

**Cost.** One sort of the first batch. Spark samples it first, so `numInputRows` counts its rows twice, and those joins run twice.
