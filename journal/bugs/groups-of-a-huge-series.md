# The first groups of a huge series waited for all the rest

**Found by** a list of what the documents admitted, made by a model.

**Showed.** `SELECT DISTINCT v FROM generate_series(1, 100000000000) g(v) ORDER BY v LIMIT 3` had not ended after 70 s.

**Cause.** [The steps above an aggregate were not told of its order](rank-taken-for-a-key.md), so they sorted all its groups.

**Fix.** Groups of a series by one integer keep their order. Their key is still hidden.

**Test.** `test_the_first_groups_of_a_huge_series_do_not_wait_for_the_rest`.

**Cost.** None.

**Left.** Each nested `IN` still about doubles planning, but that ends: 16 levels took 10 s in a debug build on a busy machine, and 17 are refused (`test_nested_subqueries_are_answered_or_refused`).

A `DISTINCT` of an expression ends early under a bare `LIMIT`. Sorted by that expression it reads the whole series, as DuckDB 1.5 does, which had not ended after 8 s.
