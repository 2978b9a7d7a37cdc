# An update swapped which of a key's rows was the newest

**Found by** an independent test of writes, run by a model.

**Showed.** Appends left a key in two partitions. After an update of both rows, a partial upsert kept the older one's values. It also happened with no partitions, through SQL or after a sort, and to one append that had a key in two partitions.

**Cause.** The newest row is the one with the highest id. An update wrote rows as it found them, partition by partition, and an engine's workers each wrote their own.

**Fix.** An update notes which row each new one replaces. If a key's rows come out of order, `draft/rows/doubled.rs` moves some into later files. If one key would need over 256 files, the write is refused. An append does the same, but is never refused: it keeps at least the last 16 rows of a key in order.

**Test.** `test_doubled_keys.py`, and `workers_that_update_a_keys_rows_leave_the_same_one_the_newest`.

**Cost.** An update of a table with a key holds about 40 more bytes a row, and an engine's workers send about as many. An append to a partitioned table with a key hashes and sorts its keys. Files are written again only if a key is out of order.

**Left.** One process follows a row for each 256 bytes of its memory: 33 million in 8 GiB. [Larger writes](huge-write-swapped-a-keys-rows.md) have a fix of their own. A transaction's rows are also newer than those of an append that it missed, though it is as if it had come first (`test_a_row_that_a_transaction_missed_stays_the_newer_of_its_key`, which is expected to fail). To refuse it, every transaction would have to look at the keys of racing appends, as `since` does.

**Since.** This fix is gone, and so is the bug: [the rows of one key have no order](../rows-of-one-key.md).
