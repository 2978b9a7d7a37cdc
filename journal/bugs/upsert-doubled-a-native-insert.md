# An engine's upsert doubled a row that a native insert had found missing

**Found by** an independent test of the Iceberg catalog, run by a model.

**Showed.** On a table with no key, PyIceberg's upsert and a racing `INSERT ... WHERE NOT EXISTS` both added one row.

**Cause.** The log did not tell that insert from an append that had read nothing, which is no rival.

**Fix.** A committer marks an append that has a basis with `has_read`, and the catalog counts it as a rival.

**Test.** `test_an_upsert_conflicts_with_a_native_insert_of_a_missing_row` and `test_a_transactions_append_refuses_an_upsert_only_if_it_had_read`.

**Cost.** Ten bytes in such a record. Earlier releases ignore the mark, and their committers do not set it.
