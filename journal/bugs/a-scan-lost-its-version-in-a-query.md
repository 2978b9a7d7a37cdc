# A scan that had passed through a query undid others' writes

**Found by** an independent test of writes, run by a model.

**Showed.** A scan was given to `sql(tables=)` or to DuckDB, another writer deleted a row, and an upsert of the result brought that row back.

**Cause.** A frame and a DuckDB relation did not carry the versions that their rows came from.

**Fix.** A frame keeps them, and passes them to its query's answer, to `INSERT OR REPLACE`, to `INSERT OVERWRITE` and to a replace. While a DuckDB relation is being written, each scan that DuckDB pulls is noted for that write.
DuckDB calls nothing of ours when it binds a relation again, and may pull on a thread of its own. So a scan that is pulled there counts for every such write of the process.

A `MERGE`, an `UPDATE` or a `DELETE` that is given such a frame of its own table is not redone, and is refused if a key that it changes has changed since the scan. In a table with no key nothing tells which row is which, so there any change since the scan refuses it.

**Test.** `test_a_scan_that_has_passed_through_a_query_undoes_no_delete`, for four ways to read and six to write, and `test_a_statement_from_a_scan_of_its_table_undoes_no_write`. `test_a_write_of_another_key_does_not_refuse_such_a_statement` is the control.

**Cost.** Those writes are now refused if their keys or their range have changed. Threads that write DuckDB relations over one table at once can be refused for each other's older scans.
