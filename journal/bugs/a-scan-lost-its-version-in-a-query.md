# A scan that had passed through a query undid others' writes

**Found by** an independent test of writes, run by a model.

**Showed.** A scan was given to `sql(tables=)` or to DuckDB, another writer deleted a row, and an upsert of the result brought that row back.

**Cause.** A frame and a DuckDB relation did not carry the versions that their rows came from.

**Fix.** A frame keeps them, and passes them to its query's answer, to `INSERT OR REPLACE`, to `INSERT OVERWRITE` and to a replace. While a DuckDB relation is being written, each scan that DuckDB pulls is noted for that write.
DuckDB calls nothing of ours when it binds a relation again, and may pull on a thread of its own. So a scan that is pulled there counts for every such write of the process.

A `MERGE`, an `UPDATE` or a `DELETE` that is given such a frame of its own table is not redone, and is refused if a key that it changes has changed since the scan. In a table with no key nothing tells which row is which, so there any change since the scan refuses it.

**Test.** `test_a_scan_that_has_passed_through_a_query_undoes_no_delete`, for four ways to read and six to write, and `test_a_statement_from_a_scan_of_its_table_undoes_no_write`. `test_a_write_of_another_key_does_not_refuse_such_a_statement` is the control.

**Cost.** Those writes are now refused if their keys or their range have changed. Threads that write DuckDB relations over one table at once can be refused for each other's older scans.

**A regression from that fix** was found by an independent test of it, run by a model. If two statements of a script used one scan, the second conflicted with the first, and the script was left half applied. Release 0.4.0 ran it.
A script now notes its commits, and no check of a scan counts them. A committer cannot be told to pass over a commit, so the writer checks its keys against the others' commits between them, and sends a `since` after its last own one.
To move the scan's version up after each statement would have been simpler, but would have hidden the others' commits before it. A script that changes the table's columns may pass a name on, and is refused by another's change of the definition instead.
`python/tests/api/test_scripts_given_a_scan.py` has the pairs of statements, with and without rivals. It costs such a statement a read of the commits since its scan, if others made any.
