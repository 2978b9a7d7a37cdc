# Planning doubles with each step of a short statement

**Showed.** 25 nested `coalesce`s, or 25 named subqueries that each name a column twice, took all the memory. So did nested `BETWEEN`, `ifnull`, casts
and `CASE`, a `LIMIT` above such steps, and subqueries that each read the one before twice.

**Cause.** DataFusion writes a value out for each use of it, and finds some types by asking each operand twice.

**Fix.** Beyond a few levels each form is given one that does not double (`language/once.rs`, `doubling.rs`). A condition or a limit stops moving down
when it would grow much (`pushdown.rs`). A named subquery of many tables is run once. What has no such form is refused: deep subqueries in
expressions, and a large `CUBE`.

**Test.** `test_planning.py`: `planning_does_not_double_with_each_step`, `what_would_have_no_end_is_refused`.

**Cost.** A condition that is held back skips no files. A deeply nested `coalesce` may compute a fallback that it does not need.
