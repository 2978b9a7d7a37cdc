# DuckDB was refused a query of many tables

**Found by** an independent test of the Iceberg catalog, run by a model.

**Showed.** A query of 46 tables, beside transactions on the last, failed with `duckdb-s-clock-is-behind` though the clock was right.

**Cause.** Each load waits 100 ms, so the catalog itself used up the 4 s by which a query may seem to have begun earlier.

**Fix.** Each other table that the client has just loaded adds 0.3 s to that allowance.

**Test.** `test_a_duckdb_query_of_many_tables_is_not_taken_for_a_slow_clock`.

**Cost.** Just after such loads, a clock may be that much further behind and go unnoticed. A query whose loads are much slower can still be refused.
