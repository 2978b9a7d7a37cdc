# An engine's own time travel gave other rows for the same time

**Found by** a reading of the code, and then shown with Trino by an independent test, run by a model.

**Showed.** `FOR TIMESTAMP AS OF` a past time gave more rows once a slow put had landed.

**Cause.** The log of snapshots gave the latest version for every later time, and nothing had closed that time.

**Fix.** The log ends in the signpost, except for DuckDB, whose loads close the time. The other way is a record in the table's log for every load.

**Test.** `test_a_commit_that_is_on_its_way_is_not_lost_or_passed_over`.

**Cost.** Spark, Trino, PyIceberg and ClickHouse must put a time in the name, even for a table that has not changed since.
