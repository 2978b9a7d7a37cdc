# Limits

At `9bf93ca` the documents took back a part of a promise in sixteen places. Each is now fixed, or shown to have no fix, or is what the user chose, or is [an open bug](../bugs/README.md).

| | Limit | Now |
|---|---|---|
| W1 | [A very slow reader is told that even the latest version has expired, and a snapshot can give up](W1-slow-readers-and-busy-snapshots.md) | No fix is possible |
| W2 | [If the whole store's clock is some minutes wrong, commits are misdated](W2-a-store-whose-clock-is-wrong.md) | Expiry is fixed. For dates no fix is possible |
| W3 | [Some writes that race are both saved](W3-what-counts-as-a-conflict.md) | The chosen isolation level |
| W4 | [An engine's upsert, overwrite or merge that found no row was taken for an append](W4-engines-writes-that-found-no-row.md) | Fixed on a table with a key, and in part without one |
| W5 | [An engine's query on plain names may see a transaction in one table and not in another](W5-engines-and-several-tables.md) | Fixed for DuckDB, Spark and Trino, but for narrow cases |
| W6 | [A transaction's reads are not one snapshot](W6-a-transactions-reads.md) | [Fixed](../bugs/transaction-read-two-moments.md) |
| W7 | [An engine's cache, a network file system or a lagging listing can hide what is new](W7-caches-and-listings.md) | The caches are their owners' settings. Network file systems are refused on Linux. For listings no fix is possible |
| W8 | [An engine's file that a slow node dated had less grace](W8-engines-files-and-slow-clocks.md) | Fixed |
| W9 | [Two bad disks of a key's three can lose its last writes](W9-two-disks-of-three.md) | No fix is possible |
| W10 | [`verify` could not tell that the last segment was lost, and a bucket that is nearly always right is not detected](W10-last-segment-and-lax-buckets.md) | The first is fixed. For the second no fix is possible |
| W11 | [A reader with a fast clock was told that a pin had lapsed](W11-a-fast-reader-and-a-pin.md) | Fixed |
| W12 | [A machine that had been suspended dated things early, for up to an hour](W12-a-suspended-machine.md) | Fixed, but for the date of one commit |
| W13 | [Order between processes goes by clocks, and two snapshots may disagree on writes that overlapped](W13-order-between-processes.md) | The first is an open bug. The second is the chosen isolation level |
| W14 | [A read of the past could change, go by today's name, or expire after many renames](W14-reads-of-the-past.md) | Fixed, but for readers that may not write and for version numbers |
| W15 | [Sometimes a call's outcome cannot be learnt](W15-learning-an-outcome.md) | Fixed, within the retention |
| W16 | [A sink that keeps its place in a snapshot's summary was not exactly-once](W16-sinks-that-keep-their-place-in-a-snapshot.md) | Fixed: such a sink is refused |
| W17 | [Values that leave Spark cannot be checked](W17-values-that-leave-spark.md) | Fixed: [they count as read](../spark-driver-reads.md) |
| W18 | [A failed change of Connect's offsets can double rows](W18-a-failed-change-of-offsets.md) | Fixed |
| | [A small file cannot always be put back from a backup](small-file-not-in-the-backup.md) | An open bug |
| | [An unpin that release 0.1.0 refuses releases some tables](first-release-unpins-by-halves.md) | An open bug, in that release's own code |
