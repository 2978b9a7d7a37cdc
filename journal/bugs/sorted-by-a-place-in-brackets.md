# `ORDER BY (2)` did not sort

**Showed.** The rows came as they were read. DuckDB sorts them by the second column.

**Cause.** DataFusion's planner takes a number in brackets for a constant.

**Fix.** The brackets are dropped (`sql/src/sorting.rs`).

**Test.** `test_a_number_in_brackets_is_a_place_to_sort_by`.

**Cost.** A number in brackets that is no column's place is refused, as one without is.

**Tried.** Nothing else.
