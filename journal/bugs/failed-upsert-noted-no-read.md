# A serializable transaction learned from a failed upsert that a key had no row

**Found by** an independent test of transactions, run by a model.

**Showed.** A partial upsert failed for a required column, so the program parked the row in another table. A second transaction created the key and drained that table. Both were saved.

**Cause.** The search for old values noted no read, even when its error told the caller what it had found.

**Fix.** Such an error notes a read of the write's keys. If the transaction had not read the table, it does so and tries the write again, so that the error is true of the version that is checked.

**Test.** `test_an_upsert_that_finds_no_value_to_keep_has_read_its_key`.

**Cost.** After that error, a serializable transaction's other changes by key in that table can conflict, as after any read.
