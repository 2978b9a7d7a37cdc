# A transaction hung if a write's generator read the same table

**Showed.** `tx.table("t").upsert(generator)` never returned once the generator called `get` on that table.

**Cause.** The write held the table's draft while it waited for rows, and the read needed the draft.

**Fix.** A write in a transaction takes what it needs from the draft, lets go of it while it stages rows, and takes it again to add them. That holds for `append`, `upsert`, `delete(keys=)`, `apply` and `overwrite`. Whatever the generator writes comes first.

**Test.** `python/tests/test_sources.py`: `test_a_write_in_a_transaction_may_be_fed_by_reads_of_its_table`, `test_a_write_comes_after_those_that_its_source_makes`.

**Cost.** A `commit` from another thread no longer waits for a write that is still staging. That write fails with no effect.
