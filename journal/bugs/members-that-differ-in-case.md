# DuckDB gave one member of a struct for another whose name differs only in case

**Showed.** A struct `{a: 1, A: 2}` was read as `{a: 1, A: 1}`, from own files and from imported ones. A sibling of [A34](A34-names-that-differ-in-case.md).

**Cause.** DuckDB's names have no case. It refuses two such columns by itself, but not two such members.

**Fix.** The catalog refuses DuckDB's load of such a table, and names the member. Other engines read it as before.

**Test.** `test_duckdb_does_not_take_two_members_in_different_cases_for_one`.

**Cost.** DuckDB cannot read that table's other columns either, until one of the two is renamed.
