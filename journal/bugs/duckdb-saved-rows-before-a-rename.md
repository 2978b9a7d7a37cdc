# DuckDB 1.5's transaction with a rename was saved in part

**Found by** an independent test of the catalog with real engines, run by a model.

**Showed.** `BEGIN; UPDATE a ...; ALTER TABLE b RENAME TO c; COMMIT` failed when `c` had been taken, but the update was saved.

**Cause.** DuckDB 1.5 sends its rows first, and each rename or drop afterwards.

**Fix.** A trace showed that a rename first looks for its new name, and that every other miss is followed by a question about the namespace or by a create. Rows that follow a miss with neither are refused. To refuse the rename itself would come too late.

**Test.** `test_a_transaction_whose_rename_or_drop_fails_saves_no_rows` and `test_other_misses_refuse_no_commit`.

**Cost.** DuckDB 1.5's commit first reads its note. After a rename that was rolled back, the next commit is refused once.

**Left.** Before the rows are saved, a drop sends one load of its table, as a read does. Another cursor's request can also clear the sign of a rename.
