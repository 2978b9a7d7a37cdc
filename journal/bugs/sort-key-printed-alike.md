# A sort key is taken for a column that is printed alike

**Open.** What is left needs a key that cannot be selected beside the result: with `DISTINCT`, with `GROUP BY ALL` and no aggregate, beside a wildcard and other columns,
or in a statement that DataFusion refuses once its keys are selected, as some with `unnest`. Rows can then be in the wrong order, as in `SELECT DISTINCT sum(x)::TEXT ... ORDER BY sum(x)`. Select the key in a subquery, and sort by it outside.

**Showed.** `SELECT id::TEXT AS q FROM t GROUP BY q, id ORDER BY id` was sorted as text. `GROUP BY k * (3 - z), k, z ORDER BY k * 3 - z` went by the first key.
`ORDER BY sum(z)::BOOLEAN::INT` lost its inner cast if `sum(z)` was selected with no name, and so did a column of a subquery with no alias.
Over such a subquery, `SELECT -k AS k, k AS was ... ORDER BY k` went by `was`. `SELECT sum(x)::TEXT ... ORDER BY sum(x)` was sorted as text.

**Cause.** DataFusion's planner replaces each part of a sort key with a selected column that has that part's printed name. It prints neither casts nor brackets.

**Fix.** A key is selected under a private name, sorted by that name, and dropped before any query around it is planned (`sql/src/sort_keys.rs`). If that statement cannot be planned and optimised, the written one is.
For the keys that stay, grouped columns from which other keys are computed are hidden, as is a result's name that another selected column had.
A call is put between two casts, and an aggregate whose cast is selected gets a `FILTER` that passes all (`sql/src/sorting.rs`).

**Test.** `test_a_sort_key_is_not_taken_for_a_column_that_is_printed_alike`, one of whose cases is expected to fail. Generated sorts were compared with DuckDB, before and after.

**Cost.** A statement with such a key is optimised twice, and planned twice if the first plan fails. `EXPLAIN` shows the private names.

**Tried.** The step is not a rule that can be turned off. To hide every name would keep the planner from seeing that a part is a key of the groups, and so refuse valid queries.
Hiding the columns of computed groups, and renaming aggregates, each close only some cases, but the keys that stay need both. A key that is selected under `DISTINCT` would change the rows.
Selecting with no way back refused valid queries: DataFusion fails to share a repeated value beside some groups of casts, and to select an outer column in `EXISTS`.
