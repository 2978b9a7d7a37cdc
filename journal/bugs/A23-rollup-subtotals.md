# `ROLLUP` over a grouped subquery doubled rows and had no subtotals

**Showed.** `GROUP BY depot, ROLLUP (name)` gave each row twice when `name` depended on `depot`.

**Cause.** The planner adds to a plain key every column that depends on it, and so put `name` in every set.

**Fix.** Beside a grouping set, a plain key is made a set of one, to which nothing is added. Numbers of columns are resolved
within sets and `DISTINCT ON`, where they were constants (`sql/src/grouping.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `grouping_sets`. The fuzzer's `Corner` ways cover the class
against DuckDB.

**Cost.** None.
