# A join in DuckDB failed on a large `uint64`

**Found by** an independent test of the clients, run by a model.

**Showed.** Over `to_duckdb()`, a join or an `IN` with a value from 2^63 raised `OverflowError`.

**Cause.** DuckDB hands such a filter to pyarrow as a list of Python's integers, which pyarrow takes for signed ones.

**Fix.** A `uint64` column is among those that DuckDB is made to filter itself.

**Test.** `test_duckdb_joins_on_the_largest_unsigned_integers`.

**Cost.** DuckDB's filters on such a column skip no files. Give the condition to `scan(where=...)` for that.
