# `to_duckdb` lost rows in a join on nanoseconds

**Found by** an independent test of the clients, run by a model.

**Showed.** A join on a `timestamp[ns]` column gave none of its five rows.

**Cause.** DuckDB hands its filters to pyarrow with their times cut to microseconds.

**Fix.** Such a column is given to DuckDB as an expression, as floats are, so DuckDB filters it itself.

**Test.** `test_duckdb_joins_on_nanoseconds`.

**Cost.** DuckDB's filters on such a column skip no files. Give `scan` the condition for that.
