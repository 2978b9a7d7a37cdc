# A rank of groups was taken for their key

**Showed.** `SELECT rank() OVER (ORDER BY total) AS r, k FROM (... GROUP BY k) ORDER BY r, k` left ties unsorted, so a `LIMIT` took the wrong rows.

**Cause.** DataFusion drops the rest of a sort that begins with a key. In the plan that is run it knows the key of groups by its position, which it does not change when a projection moves the columns.
So any sorted column that came to be there, and could not be null, was a key.

**Fix.** In a plan with any order, the steps above an aggregate are told of neither its key nor its order (`language/unsorted.rs`).

**Test.** `test_a_rank_in_the_place_of_the_key_of_groups_has_ties`.

**Cost.** Groups of rows that were already sorted may be sorted again. So sorted groups of a `generate_series` are all made, though a `LIMIT` wants only the first.
`EXPLAIN` shows a step `Unsorted`, which does no work. Time was not measured.
