# Clauses were parsed and ignored

**Showed.** `CONNECT BY` and `WITH ORDINALITY` had no effect. Nor had `FOR XML`, `FILTER` on a plain function, `LIMIT` on a
recursive union, `ORDER BY` in a subquery, `REPLACE` of no column, and others.

**Cause.** The parser knows many dialects, the planner reads only some fields, and we refused by a list of those that we had
noticed.

**Fix.** Each node with clauses is taken apart with all its fields named, and only what is known to be honoured passes
(`language/clauses.rs`, `sql/src/insert.rs`). A field that a later parser adds does not compile until it is judged.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `passed_over` and `is_honoured`.

**Cost.** A `JOIN` without a condition must be written `CROSS JOIN`. A subquery's `ORDER BY` is kept for the optimiser to
judge.
