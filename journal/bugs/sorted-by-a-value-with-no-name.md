# Groups could not be sorted by a value that has no name

**Showed.** `SELECT k, round(avg(x)) FROM a GROUP BY k ORDER BY 2` raised "Column in ORDER BY must be in GROUP BY". So did `ORDER BY round(avg(x))`, which we turn into that number.

**Cause.** After groups, DataFusion's planner lets a sort have only keys, aggregates and columns with an alias.

**Fix.** The number of such a column is hidden from the planner, and looked up once the query is planned (`sql/src/sorting.rs`).

**Test.** `test_groups_are_sorted_by_a_value_that_has_no_name`, against DuckDB.

**Cost.** None known.
