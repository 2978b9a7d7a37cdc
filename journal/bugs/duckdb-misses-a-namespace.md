# DuckDB finds no table in the second of two namespaces whose names differ only in case

**Cannot be fixed here.** It is an error, and a new connection finds them. `test_duckdb_reads_two_namespaces_whose_names_differ_in_case` is expected to fail.

**Showed.** After a query of `S.a`, one of `s.b` was told that `b` does not exist.

**Cause.** DuckDB keeps the spelling that it met first, and asks for `S.b`. Where that table exists too, [it is refused both](tables-that-differ-in-case.md).

**Not fixed.** The request is the same as from someone who did mean `S.b`. To answer it with `s.b` would give that one a table which they did not name.
