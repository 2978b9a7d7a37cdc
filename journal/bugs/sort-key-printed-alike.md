# A sort key is taken for a column that is printed alike

**Showed.** `SELECT id::TEXT AS q FROM t GROUP BY q, id ORDER BY id` was sorted as text. `GROUP BY k * (3 - z), k, z ORDER BY k * 3 - z` went by the first key.
`ORDER BY sum(z)::BOOLEAN::INT` lost its inner cast if `sum(z)` was selected with no name, and so did a column of a subquery with no alias.
Over such a subquery, `SELECT -k AS k, k AS was ... ORDER BY k` went by `was`. `SELECT sum(x)::TEXT ... ORDER BY sum(x)` was sorted as text.

**Cause.** DataFusion's planner replaces each part of a sort key with a selected column that has that part's printed name. It prints neither casts nor brackets.

**Fix.** A key is selected under a private name, sorted by that name, and dropped before any query around it is planned (`sql/src/sort_keys.rs`). If that statement cannot be planned and optimised, the written one is.
For the keys that stay, grouped columns from which other keys are computed are hidden, as is a result's name that another selected column had.
If such a key still has two casts in a row, or a part that is printed like a computed column and is not that column, it is refused (`sql/src/alike.rs`).

**Test.** `test_a_sort_key_is_not_taken_for_a_column_that_is_printed_alike` and `test_a_sort_key_that_could_be_mistaken_is_refused`. Generated sorts were compared with DuckDB, before and after.

**Cost.** A statement with such a key is optimised twice, and planned twice if the first plan fails. `EXPLAIN` shows the private names.

**Tried.** The step is not a rule that can be turned off. To hide every name would keep the planner from seeing that a part is a key of the groups, and so refuse valid queries.
Hiding the columns of computed groups, and renaming aggregates, each close only some cases, but the keys that stay need both. A key that is selected under `DISTINCT` would change the rows.
Selecting with no way back refused valid queries: DataFusion fails to share a repeated value beside some groups of casts, and to select an outer column in `EXISTS`.
The refusal took the place of two rewrites in `sql/src/sorting.rs`. The rest of that file stays, since ordinary queries need it: `SELECT DISTINCT -kg AS less ... ORDER BY -kg`, and `SELECT k + 1, count(*) ... GROUP BY k ORDER BY 1`.
