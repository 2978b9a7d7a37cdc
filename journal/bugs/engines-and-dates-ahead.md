# DuckDB missed a transaction that was dated ahead, and Spark could not write to such a table

**Showed.** One commit was dated ten minutes ahead. A reader of its table then made a transaction, which [followed that date](B11-order-between-processes.md), as every later one of the lake does. For ten minutes a new DuckDB query gave the rows of before it.
Spark's writes failed with "Expected sorted snapshot log entries", in every table that the catalog had written since it read the date.

**Cause.** DuckDB [stops short of a transaction](A5-duckdb-saw-half-a-transaction.md) that is dated after it began. Java refuses to log an update that is a minute before the last.

**Fix.** DuckDB is refused a table whose last transaction is dated over 4 s ahead of the catalog's clock, and told which suffix reads it. Java is shown the last update as at most 30 s ahead. The snapshot keeps its date.

**Test.** `test_duckdb_does_not_miss_a_transaction_that_is_dated_ahead` and `test_spark_writes_to_a_table_that_is_dated_ahead`.

**Cost.** That refusal, until the date comes. A catalog whose own clock is behind cannot tell, and refuses for as long. While the catalog itself believes a store that is ahead, Spark's writes still fail.

**Tried.** Showing DuckDB the transaction early would show it in one table and not in another that it had loaded a moment before.
