# DuckDB read one member's values for another from an export

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `{t: 1700000000, T: 21}` was read as `{t: 1700000000, T: 1700000000}`.

**Cause.** DuckDB takes names that differ only in case for one. The catalog refuses it such a table, and an export made no such check.

**Fix.** The export is refused, with the table and the name.

**Test.** `test_members_that_duckdb_would_take_for_one_are_refused`.

**Cost.** Such a table cannot be exported until the name is changed, even for an engine that would read it rightly.
