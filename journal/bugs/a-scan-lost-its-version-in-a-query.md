# A scan that had passed through a query undid others' writes

**Found by** an independent test of writes, run by a model.

**Showed.** A scan was given to `sql(tables=)` or to DuckDB, another writer deleted a row, and an upsert of the result brought that row back.

**Cause.** A frame and a DuckDB relation did not carry the versions that their rows came from.

**Fix.** A frame keeps them, and passes them to its query's answer, to `INSERT OR REPLACE`, to `INSERT OVERWRITE` and to a replace. While a DuckDB relation is being written, each scan that DuckDB pulls is noted for that write.
DuckDB calls nothing of ours when it binds a relation again, and may pull on a thread of its own. So a scan that is pulled there counts for every such write of the process.

**Left.** `MERGE`, `UPDATE` and `DELETE` do not go by the versions of their frames. They have no `since`, and to refuse them for any change of the table would stop them beside every stream.

**Test.** `test_a_scan_that_has_passed_through_a_query_undoes_no_delete`, for four ways to read and six to write.

**Cost.** Those writes are now refused if their keys or their range have changed. Threads that write DuckDB relations over one table at once can be refused for each other's older scans.
