# Groups of a join were taken to have the key of one side

**Showed.** With `z` a subquery that is grouped by `k`, `SELECT z.k, t.x, count(*) FROM z JOIN t ... GROUP BY 1, 2 ORDER BY 1, 2` was not sorted by `x`, so a `LIMIT` took the wrong rows.
Above such groups, `DISTINCT k` gave `k` many times, `GROUP BY k, x` lost groups, a join on `k` lost rows, and a window that was ordered by `k` had no ties. Writes stored those answers.
So it was if `z` was `DISTINCT` or numbered its rows, and after `unnest` in place of the join. A window over grouping sets missed its ties too.

**Cause.** DataFusion takes any key of an aggregate's input, if that is grouped by, for a key of the result, even if a join has since repeated it. Four rules and the planner believe that.
The planner also gives a window a frame of `ROWS` by the keys of the rows before they are grouped.

**Fix.** Some of the columns that are grouped by are a key only if they decide all the others (`language/unique.rs`). Since DataFusion makes its claim anew whenever it rebuilds a step, the plan is mended before each of those rules.
A statement whose first plan has a false key is planned again, with each subquery mended before it is read (`sql/src/unique.rs`).

**Test.** `test_groups_of_a_join_do_not_have_the_key_of_one_side` and `test_grouping_sets_tie_on_a_key_of_their_input`.

**Cost.** The sorts, groups and joins that were wrongly spared are run. Plans with several keys of groups are walked a few times more, and those with the fault are planned twice. Time was not measured.
DataFusion lets a query select a column that it neither groups by nor aggregates, if a subquery's key decides it. DuckDB and PostgreSQL refuse that. It is now refused here if the key was false,
or if the statement has the fault and the subquery is held in memory, or the statement has such a window.

**Tried.** Forgetting every key is simpler, but would refuse all those queries, and leave in place the columns that the planner has added to each `GROUP BY`.
