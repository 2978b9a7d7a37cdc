# A join of two sorted sides was taken to be sorted by both

**Showed.** Two subqueries each ranked their rows, and were joined. `ORDER BY` one rank and then the other left rows out of order where the first had ties. A window in that order was wrong too.

**Cause.** DataFusion takes the rows of a hash join to be in the order of the side that streams, and then of the side that is held. That is true only if the first has no ties.

**Fix.** The join is not told of the held side's order (`language/unsorted.rs`).

**Test.** `test_a_join_of_sorted_sides_is_not_sorted_by_both`.

**Cost.** That sort is run. `EXPLAIN` shows a step `Unsorted`, which does no work.
