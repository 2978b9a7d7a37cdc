# A DuckDB transaction that creates a table is saved table by table

**Showed.** DuckDB created one table, inserted into two others, and committed. One insert had lost its key, so `COMMIT` failed, but the other was saved. To run it again would add those rows twice.

**Cause.** DuckDB 1.5 sends a transaction as one request, unless it has staged a table. It then sends a request for each table, in no set order, and waits for each answer.
Nothing in one says that others follow. Dropping, renaming or altering a table, or creating a namespace, does not split the inserts.

**Fix.** DuckDB's request to stage a table is refused, which comes before anything is saved. The error names `STAGE_CREATE_TABLES false`, with which the table is created at once and all inserts are one transaction.

**Test.** `test_duckdb_is_told_not_to_stage_a_table_before_anything_is_saved` and `test_a_duckdb_transaction_that_creates_a_table_saves_all_its_rows_or_none`.

**Cost.** A `CREATE TABLE AS` of DuckDB's that fails leaves an empty table.

**Tried.** Both through a proxy.
- To refuse DuckDB's requests for a single table that exists. That refuses every transaction that creates one table and writes another, though nearly all are saved whole today.
  And where the creation is sent first it saves half of them for certain: 20 of 20 left the new table and lost the insert.
- To turn staging off from the catalog's configuration. DuckDB takes that setting only from `ATTACH`.
