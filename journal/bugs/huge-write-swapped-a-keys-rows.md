# A huge write swapped the rows of a doubled key

**Found by** a model's reading of the code.

**Showed.** After a partitioned append of 2.3 million rows, a partial upsert took its values from the older row of a key.

**Cause.** To bound their memory, an append and an update stopped following their rows, and said nothing.

**Fix.** An append closes its files every two million rows, and keeps the order within each such run. An update that is too large reads back the keys that it wrote, and is refused if one is there twice.

**Test.** `test_a_write_that_is_too_large_to_follow_keeps_a_keys_rows_in_order`, and the one after it.

**Cost.** In a table with a key and partitions, an append writes a file for each partition every two million rows. An update of over 33 million rows in 8 GiB reads its keys again, once for each 134 million.

**Since.** This fix is gone, and so is the bug: [the rows of one key have no order](../rows-of-one-key.md).
