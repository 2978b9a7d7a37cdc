# Flink reordered a key's changes in three ways

**Found by** an independent test of the connectors, run by a model.

**Showed.** Keys kept stale values, and deleted rows stayed: with `LakeSink` in batch mode, with `scan.parallelism`, and when a UUID came in both cases.

**Cause.** Batch mode sorts a keyed operator's input, and not stably. Behind a source with its own parallelism, Flink shuffles by the places that the key had before projection. The sink routed a UUID by its text.

**Fix.** The sink partitions by key without being a keyed operator. A source of changes sets its parallelism itself, and sends all its rows to one subtask. `RowKey` gives a UUID one spelling, and refuses text for any other key that is not text.

**Test.** `FaultsTest.batchJobsKeepEachKeysOrder`, `UpdatesTest.keysKeepTheirOrderWithScanParallelism` and `everySpellingOfOneUuidKeepsItsOrder`.
