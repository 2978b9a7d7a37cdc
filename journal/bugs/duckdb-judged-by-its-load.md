# DuckDB doubled a key of a transaction that it had stopped short of

**Showed.** DuckDB began, a transaction of two tables upserted key 7, and DuckDB ran `INSERT ... WHERE NOT EXISTS` for that key. Both were saved, and the table had 7 twice.
A restore just before DuckDB's commit used to refuse it by chance, until [old keys were let through](append-refused-for-an-old-key.md).

**Cause.** [An append's keys](A9-two-upserts-of-a-new-key.md) were judged from the version loaded. But DuckDB had read [an older twin](A5-duckdb-saw-half-a-transaction.md), which lacked the row.

**Fix.** A twin's id tells its version, and DuckDB sends that id as its snapshot's parent. An engine is taken to have seen nothing later (`version_shown`).

**Test.** `test_duckdb_doubles_no_key_of_a_transaction_that_it_stopped_short_of`.

**Cost.** Twins have other ids, which are never stored. The fix holds only if the servers that take the load and the commit both have it.

**Tried.** Nothing else.
