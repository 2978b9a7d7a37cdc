# `array_has_any` matched a null with a null, and `array_sort` put nulls first

**Showed.** `array_has_any([1, NULL], [2, NULL])` was true, and `[1] @> [1, NULL]` false. DuckDB has the reverse, and sorts nulls last.

**Cause.** DataFusion has rules of its own for these. It also sorts every list of a batch in the order that the first row asks for.

**Fix.** Nulls are taken out of the list that is sought, and `array_sort` defaults to `NULLS LAST` (`language/lists.rs`). An order that depends on the row is refused.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `nulls_of_a_list` and `first_row_says`.

**Cost.** One more pass over the list that is sought.
