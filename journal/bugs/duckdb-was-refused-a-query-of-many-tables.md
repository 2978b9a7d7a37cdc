# DuckDB was refused a query of many tables

**Found by** an independent test of the Iceberg catalog, run by a model.

**Showed.** A query of 46 tables, beside transactions on the last, failed with `duckdb-s-clock-is-behind` though the clock was right.

**Cause.** Each load waits 100 ms, so the catalog itself used up the 4 s by which a query may seem to have begun earlier.

**Fix.** That allowance reaches back through a run of the client's loads of different tables, each within 2 s of the next. A fixed 0.3 s for each load was tried first, but would depend on the machine's speed.

**Test.** `test_a_duckdb_query_of_many_tables_is_not_taken_for_a_slow_clock`.

**Cost.** Just after such loads, a clock may be behind by as long as they took and go unnoticed. A query with a load of over 2 s can still be refused.
