# `*` drops a column that a subquery's join shares

**Open.** It is left where the outer query reads tables by the names that a subquery joins, and its `*` has an option such as `EXCLUDE`, or its `FROM` has a `USING` of its own,
a join in brackets, a semi-join, or a subquery or function with no alias, or it is sorted by more than a column's bare name or number. Give the subquery, and the tables in it, aliases of their own.

**Showed.** `SELECT * FROM (SELECT a.k, c.k FROM a JOIN c USING (k))` gave one column. DuckDB gives two. `SELECT * FROM a, c WHERE EXISTS (SELECT 1 FROM a JOIN c USING (k))` lacked `c.k`.

**Cause.** DataFusion's `*` gives one of the columns of `USING`, wherever below it the join is, even in a subquery of a condition. It knows them only by their tables' names.

**Fix.** Under `*`, a subquery that names a shared column twice is given an alias. And after any such join, a `*` over other joins is written as `a.*, c.*`, which DataFusion expands in full (`sql/src/using.rs`).

**Test.** `test_a_wildcard_gives_every_column_of_a_subquery`, and `test_a_wildcard_takes_no_notice_of_the_joins_of_a_subquery`, three of whose cases are expected to fail.
With the alias alone, of 520 generated queries, 82 wrong answers and 64 refusals became DuckDB's answers, 20 stayed wrong, and no answer that was DuckDB's changed.

**Cost.** The query around such a subquery can no longer say `a.k`, as it cannot in DuckDB. That refused 32 of the 520.

**Tried.** `a.*` cannot stand for a table with no name, or leave out what the query's own join shares. An alias for every subquery would rename computed results, and would not help where the outer query reads the same tables.
To take the marks of `USING` out of a subquery once it is planned would close the class, but the planner has no hook for the subquery of an expression.
