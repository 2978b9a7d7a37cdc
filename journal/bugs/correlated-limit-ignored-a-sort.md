# A correlated `LIMIT 1` ignored a sort within it

**Found by** an independent test of recent fixes, run by a model.

**Showed.** Over a sorted subquery with a `WHERE` above it, the row was not DuckDB's.

**Cause.** The limit became `first_value` with no order.

**Fix.** Such a subquery is refused, unless it has an `ORDER BY` beside its `LIMIT`.

**Test.** `test_a_correlated_limit_is_refused_where_it_would_ignore_a_sort`.
