# A sort key is taken for a column that is printed alike

**Open.** What is left needs a key of groups that is computed from other keys, beside grouping sets, `DISTINCT` or a key that reads an ungrouped column, or names a grouped one in another way.
Or it needs two casts in a row in `ORDER BY`, and two more in the keys or the result of a grouped query. Or it needs the unnamed cast of a window or of a filtered aggregate, or, in a grouped query over a subquery with no alias, a result that takes another key's name. Rows are then in the wrong order. Select the key, and sort by its number.

**Showed.** `SELECT id::TEXT AS q FROM t GROUP BY q, id ORDER BY id` was sorted as text. `GROUP BY k * (3 - z), k, z ORDER BY k * 3 - z` went by the first key.
`ORDER BY sum(z)::BOOLEAN::INT` lost its inner cast if `sum(z)` was selected with no name, and so did a column of a subquery with no alias.
Over such a subquery, `SELECT -k AS k, k AS was ... ORDER BY k` went by `was`. `SELECT sum(x)::TEXT ... ORDER BY sum(x)` was sorted as text.

**Cause.** DataFusion's planner replaces each part of a sort key with a selected column that has that part's printed name. It prints neither casts nor brackets.

**Fix.** Grouped columns from which other keys are computed are hidden from the planner in `ORDER BY`, as is a result's name that another selected column had. A call is put between two casts, and an aggregate whose cast is selected gets a `FILTER` that passes all (`sql/src/sorting.rs`).

**Test.** `test_a_sort_key_is_not_taken_for_a_column_that_is_printed_alike`, whose last two cases are expected to fail.

**Cost.** Such an aggregate may be computed twice.

**Tried.** The step is not a rule that can be turned off. To hide every name would keep the planner from seeing that a part is a key of the groups, and so refuse valid queries.
