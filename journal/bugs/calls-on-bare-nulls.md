# `ifnull(NULL, NULL)` and `nullif(NULL, NULL)` are refused where a number is wanted

**Open.** Casting one of the nulls avoids it.

**Showed.** `coalesce(ifnull(NULL, NULL), 1)` is an error. DuckDB gives 1.

**Cause.** DataFusion takes the first for a boolean and the second for a text.

**Test.** `test_planning.py`: `a_call_on_bare_nulls_fits_any_type`, expected to fail.
