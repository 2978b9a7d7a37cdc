# A correlated subquery lost its `HAVING`, so a delete took too much

**Showed.** `kg = (SELECT max(kg) ... HAVING count(*) < 2)` ignored the `HAVING`. `EXISTS` over a total, and a correlation
through a cast, could also be wrong.

**Cause.** DataFusion turns the subquery into a join to a grouped aggregate, and makes up for the missing groups in only some
shapes. Through a cast, it groups by the column and not by the cast value. It cannot run a correlated subquery in any other
way, so the rule cannot be switched off.

**Fix.** It is given only bare aggregates. Whatever stands above a correlated total is lifted into the outer expression, and
a computed key is made a column first (`sql/src/correlated.rs`). A shape that cannot be lifted is refused.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `correlated_total`. The fuzzer's `Corner` ways cover the class
against DuckDB.

**Cost.** A join for each aggregate of the subquery, where there was one. A correlated total that is joined, united or
aggregated again, or has `HAVING` under `LATERAL`, is refused.
