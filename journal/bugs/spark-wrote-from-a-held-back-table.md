# Spark wrote from a version that the catalog had held back

**Found by** an independent test of the Iceberg catalog, run by a model.

**Showed.** After `SELECT ... LIMIT 0` on two tables and a transaction over both, Spark's `DELETE`, `UPDATE`, `TRUNCATE` and `INSERT OVERWRITE` succeeded and left the newer rows untouched. `MERGE` doubled one.

**Cause.** The catalog took the load of the write's target for a query's second load, and showed the table as it was before the transaction.

**Fix.** A handle's token says whether it was held back, and a write of rows through such a handle is refused. The statement can be run again.

**Test.** `test_statements_that_scan_nothing_hold_no_table_back`. Spark's tables are [no longer held back](../catalog-guesses-nothing.md#queries).

**Cost.** Harmless writes are refused too: a plain insert through such a handle, and a write of Trino's whose target was held back to fit its source.
