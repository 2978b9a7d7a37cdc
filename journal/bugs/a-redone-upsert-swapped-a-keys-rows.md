# A slow upsert that was redone kept the older row's values

**Found by** an independent test of the fix of slow upserts, run by a model.

**Showed.** A transaction appended one key to two partitions and then upserted part of it. After a slow try the first row gave the values.

**Cause.** A pass wrote the appended rows again partition by partition. From reading, so did the restaging of a connector's rows.

**Fix.** Both use the writer that keeps each key's order. Only the first has a test.

**Test.** `test_so_does_one_whose_slow_upsert_is_redone`.

**Cost.** More files for keys in several partitions.

**Since.** This fix is gone, and so is the bug: [the rows of one key have no order](../rows-of-one-key.md).
