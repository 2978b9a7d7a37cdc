# `*` over a subquery with no alias drops a column that a join shares

**Open.** Give the subquery an alias, or its columns different names.

**Showed.** `SELECT * FROM (SELECT a.k, c.k FROM a JOIN c USING (k))` gives one column. DuckDB gives two.

**Cause.** DataFusion's `*` gives one of the columns of `USING`, wherever below it the join is. In a subquery with no alias, they keep their tables' names.

**Fix.** None yet.

**Test.** `test_a_wildcard_gives_every_column_of_a_subquery`, which is expected to fail.

**Cost.** None.

**Tried.** Nothing yet. An alias for every subquery may do, but it changes the names of computed results, and needs its own comparison.
