# Trino's replace lost a commit that was on its way

**Found by** an independent test of the catalog with real engines, run by a model.

**Showed.** `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` was saved, and an acknowledged append was gone. With no fault, that befell 2 of 33 appends that began within 8 ms of the statement.

**Cause.** Trino loads the table once to read it and again to replace it. The first load was taken to have all that was dated before the query, but a commit is dated before its put lands.

**Fix.** A query stores the first version of each table that it is shown, and its replace goes by that. No clock is asked.

**Test.** `test_a_commit_that_is_on_its_way_is_not_lost_or_passed_over`.

**Cost.** One put for each table of each query, beside the building of its answer. The two tests in `costs.rs` now allow that one more, and a tenth for slow puts that are sent twice. Closing the log at the query's time would cost a record in the table's log instead, and a note in a server's memory fails with two servers.
