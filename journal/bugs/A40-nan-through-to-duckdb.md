# Filters through `to_duckdb` missed NaN and -0.0

**Showed.** `x > 5` left out NaN, and `x IN (0, ...)` left out -0.0, unlike in DuckDB's own tables.

**Cause.** DuckDB hands a filter on a bare column to pyarrow, which compares floats by other rules.

**Fix.** The relation gives each column with floats as an expression, so DuckDB applies those filters itself. They never skipped files.

**Test.** `python/tests/test_frames.py`: `test_duckdb_filters_floats_as_in_a_table_of_its_own`.

**Cost.** One more copy of each such column that a query reads.

**A bare scan.** If DuckDB is handed a scan itself, it still loses NaN, as it does in a table of pyarrow's own: `test_duckdb_filters_a_bare_scan_as_it_does_any_arrow_data`.
We are asked for a stream by the same call that every reader of Arrow makes, are not shown the filter, and give every row. DuckDB then has pyarrow filter them.
