# A correlated subquery lost the total of its `ROLLUP`

**Showed.** `DELETE FROM c WHERE NOT EXISTS (SELECT k FROM a WHERE c.z > 7 GROUP BY ROLLUP (k))` deleted rows, though a total has its row even if nothing reaches it. `CUBE`, an empty set and `LATERAL` went wrong alike.

**Cause.** DataFusion pulls the condition up above the groups. It holds back only if the condition also reads a column of the subquery.

**Fix.** An empty grouping set counts as a total (`sql/src/correlated.rs`). This kind cannot be lifted out, so it is refused, as most such subqueries already were.

**Test.** `test_a_subquery_does_not_lose_the_total_of_its_groups`.

**Cost.** A few that were right, since the total made no difference to them, are [refused too](valid-queries-that-are-refused.md).
