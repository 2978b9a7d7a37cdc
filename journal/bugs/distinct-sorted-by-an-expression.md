# `SELECT DISTINCT upper(s) FROM t ORDER BY upper(s)` is refused

**Open.** No fix was tried. `ORDER BY 1` works.

**Showed.** The error says that `s` must appear in the select list. DuckDB answers.

**Cause.** The refusal is that of DataFusion's planner, which looks for the expression's columns among those selected.

**Test.** `test_distinct_values_may_be_sorted_by_their_expression`. It is expected to fail.
