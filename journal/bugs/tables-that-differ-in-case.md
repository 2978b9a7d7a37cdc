# DuckDB read and wrote the wrong one of two tables whose names differ only in case

**Showed.** With tables `Ab` and `ab`, a query or a transaction that named both got the first one's rows twice, and its `INSERT INTO ab` went to `Ab`.
With namespaces `S` and `s`, or with `default@pin-A` and `default@pin-a`, the mistake lasted as long as the connection.

**Cause.** A lake's names are case-sensitive. DuckDB remembers what it has loaded whatever the case, and never asks for the second name.

**Fix.** So the first load must fail, as it does for [such columns](members-that-differ-in-case.md). DuckDB is refused a table if another, among the names of that moment or pin, differs from it only in case. So it is a pin.
Nor may it create a table in either of two such namespaces: `CREATE TABLE s.c` made `S.c`.

**Test.** `test_duckdb_does_not_take_two_tables_in_different_cases_for_one`, `test_nor_two_pins` and `test_duckdb_creates_no_table_in_a_namespace_of_another_case`.

**Cost.** DuckDB can use neither table until one is renamed. Each of its loads reads the head of the lake log, and goes through the lake's names.

**Tried.** Nothing else: a request shows only the spelling that DuckDB met first.
