# A named subquery had other rows at each use, and `random() BETWEEN` drew twice

**Showed.** A random sample that was joined to itself had no rows in common.

**Cause.** DataFusion writes a named subquery out at each use, and `BETWEEN` as two comparisons.

**Fix.** One that is used twice and may vary (it draws, aggregates, or has `LIMIT` or `DISTINCT ON`) is run once
(`sql/src/named.rs`). `BETWEEN` of a drawn value is one function (`language/once.rs`).
A drawn value that is sought in a subquery is made a column first.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `named_subquery` and `drawn_once`.

**Cost.** Such a subquery is held in memory, and conditions outside it skip no files. `NOT MATERIALIZED` gives the old plan.
