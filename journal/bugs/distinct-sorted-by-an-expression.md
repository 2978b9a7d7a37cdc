# `SELECT DISTINCT upper(s) ... ORDER BY upper(s)` was refused, and some sorts went by the wrong column

**Showed.** The error said that `s` must appear in the select list. Worse, `SELECT -id AS id FROM t ORDER BY id + 1 LIMIT 1` sorted by the result's `id`,
and not by the table's as in DuckDB and PostgreSQL, so a delete by such a subquery took the wrong row. `sum(kg) AS kg ... ORDER BY sum(kg)` was refused.

**Cause.** DataFusion's planner looks for every name of a sort key in the result first, and for `DISTINCT` looks for the key's columns and not for the key.

**Fix.** A key that is a selected value becomes its number. Other names that the planner would get wrong are hidden from it, and looked up afterwards (`sql/src/sorting.rs`).

**Test.** `test_sql_functions.py`, with `-k` of `sort_key`, and `test_distinct_values_may_be_sorted_by_their_expression`.

**Faults of that fix.** It took a name that two joined tables have for the first table's, and refused `SELECT DISTINCT upper(s) AS s ... ORDER BY length(s)`, which had worked. It missed a struct's field.
Such a name is now the result's, or within an aggregate is refused, and one of the rows that are alike gives the key. See also `a_name_in_two_tables_is_not_taken_for_the_first_ones`.

**Cost.** None.
