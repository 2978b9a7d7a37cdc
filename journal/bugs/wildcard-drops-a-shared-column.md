# `*` drops a column that a subquery's join shares

**Showed.** `SELECT * FROM (SELECT a.k, c.k FROM a JOIN c USING (k))` gave one column. DuckDB gives two. `SELECT * FROM a, c WHERE EXISTS (SELECT 1 FROM a JOIN c USING (k))` lacked `c.k`.

**Cause.** DataFusion's `*` gives one of the columns of `USING`, wherever below it the join is, even in a subquery of a condition. It knows them only by their tables' names.

**Fix.** If there is such a join below a `*`, its subqueries are given aliases. It is refused if it would still see two of that join's tables by the same names, unless its own join shares the same columns (`sql/src/wildcards.rs`).

**Test.** `test_a_wildcard_gives_every_column_of_a_subquery`, `test_a_wildcard_takes_no_notice_of_the_joins_of_a_subquery` and `test_a_wildcard_that_would_drop_a_column_is_refused`.

**Cost.** The query around such a subquery can no longer say `a.k`, as it cannot in DuckDB.

**Tried.** Writing `*` as `a.*, c.*` closed only some cases, and was taken out: `a.*` cannot stand for a table with no name, or leave out what the query's own join shares. An alias for every subquery would rename computed results, and would not help where the outer query reads the same tables.
To take the marks of `USING` out of a subquery once it is planned would close the class, but the planner has no hook for the subquery of an expression.
