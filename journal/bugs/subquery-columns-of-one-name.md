# A correlated subquery took one column for another of the same name

**Showed.** `DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM a, b WHERE a.id = t.id AND b.id = t.id + 1)` deleted every row. `IN`, `ANY`, `ALL`, totals and `LATERAL` went wrong alike,
also where the subquery selected `b.id` and compared `a.id`. A subquery that selected a cast of the compared column, or anything under its name, raised an error of DataFusion's.

**Cause.** DataFusion makes a join of the subquery. It adds the compared columns to the subquery's result, gives them all one table, and then finds them by name.
The fuzzer's subqueries read one table, so it never wrote this.

**Fix.** Just before those rules, a condition is made to read a copy, under a name of its own, of each column that might be mistaken (`language/pulled.rs`). Other subqueries keep their plans.

**Test.** `test_a_subquery_meets_the_outer_row_by_the_columns_that_it_names`, against DuckDB.

**Cost.** Of 13,636 [random subqueries](../reviews/sql-names-and-writes.md), one that was right is now refused, and 1,636 that were refused are answered.
The one meets the outer row inside a side of an outer join, which DataFusion could once drop. It is [open](valid-queries-that-are-refused.md), with a few others that a review found.

**Tried.** Copies that end at their filter. DataFusion cannot add a column to a side of a join, so we pass them on ourselves.
