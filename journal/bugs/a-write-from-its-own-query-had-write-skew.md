# A write from a query of its own serializable table had write skew

**Found by** an independent test of writes, run by a model.

**Showed.** An upsert set the row 1 from a query of the row 2, while another writer set the row 2 from the row 1. Both were saved, in a serializable table, with values that neither order gives.

**Cause.** A write from a scan or a query was judged only by the keys or the range that it wrote.

**Fix.** In a serializable table, a scan and a query note what they search, and a change by key or an overwrite of that table depends on it. A change by key that a transaction makes without SQL does not, so read through the transaction there.
That fix missed a statement that is given such a scan in `tables=`, if the table has a key, as an independent test of it found. `UPDATE`, `DELETE`, `MERGE` and `INSERT OR REPLACE` now check what the scan searched up to the version that they read, and depend on it from there.

**Test.** `test_a_write_from_a_query_of_a_serializable_table_has_no_write_skew`, and `test_a_statement_from_a_scan_of_its_serializable_table_has_no_write_skew`. A change of a row that the query did not search refuses nothing.

**Cost.** Such a write is refused by any change of the rows that were searched. Java does not pass on its scans' conditions, so there any change of the table refuses it.
