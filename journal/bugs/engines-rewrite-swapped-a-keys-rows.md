# An engine's rewrite swapped the rows of a doubled key

**Found by** an independent test of writes, run by a model.

**Showed.** Appends left a key in two files. PyIceberg deleted another row of the older file, and a partial upsert then kept the older row's values.

**Cause.** An engine copies the rows that it keeps into new files. The copies get new ids, and the highest id counts as a key's newest row.

**Fix.** If all the written rows of a key equal taken ones, they are copies, and keep their places among its last 16 rows at least. Newer rows of that key in other files are written again after it (`draft/rows/copies.rs`). A refusal would have stopped every engine's delete in a table that a stream has doubled.

**Tried.** At first, changed rows went after all copies, and the whole order was kept. An independent test, run by a model, showed that this swapped rows which an update left equal, and refused a delete beside a key in 540 rows.

**Test.** `python/tests/engines/test_iceberg_doubled_keys.py`.

**Cost.** A rewrite of a table with a key reads its own keys back, looks them up in the table, and holds 48 more bytes a row. A row that is written again shows in the change feed as the engine's own copies do, and a racing change of it refuses the rewrite. With a million tripled keys, one delete wrote all three million rows again, and took 991 MB in a debug build against 175.

**Since.** This fix is gone, and so is the bug: [the rows of one key have no order](../rows-of-one-key.md).
