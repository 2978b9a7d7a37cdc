# A full join's shared column depended on a table's name

**Showed.** With a table called `"#bids"`, or a subquery with no name, `*` gave null for one side's keys.

**Cause.** `*` takes the column whose table sorts first, and ours was only assumed to.

**Fix.** The shared column's table is given a name that does sort first, a subquery without a name gets one, and the planner
checks the order and refuses otherwise (`sql/src/using.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `shared_column`.

**Cost.** `ASOF JOIN ... USING`, which has no such column, is refused.
