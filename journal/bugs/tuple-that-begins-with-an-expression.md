# A tuple was refused unless it began with a name or a plain literal

**Showed.** `(id, depot) IN ((-7, 'oslo'))` was refused, and so was `(kg, 1) = (0.5e0, 1)`, which `docs/sql.md` gives as a remedy.

**Cause.** DataFusion's planner looks at a tuple's first member, and takes only those. The others may be anything.

**Fix.** Such a tuple is respelt as a struct, which is planned in the same way, where it is an operand of an operator, a list's `IN` or `BETWEEN` (`language/parse.rs`).
Elsewhere parentheses may mean something else, as in `GROUP BY`, so there it is [still refused](valid-queries-that-are-refused.md).

**Test.** `python/tests/test_tuples.py`. Of 2,400 more random conditions, in results, filters, joins, groups and deletes, 2,318 were refused before and none is now. All have DuckDB's answers, and the other 82 are unchanged.

**Cost.** None.
