# `ifnull(NULL, NULL)` and `nullif(NULL, NULL)` were refused where a number is wanted

**Showed.** `coalesce(ifnull(NULL, NULL), 1)` was an error, and so was `coalesce(due, '2027-01-01')`. `ifnull(kg, '1')` was a text, and `ifnull` of a signed and an
unsigned integer a float that had lost digits.

**Cause.** DataFusion takes the first type of a list that fits: a boolean for `ifnull`, and a text for `nullif`.

**Fix.** `ifnull` is planned as `coalesce`, and so is `nullif` of two nulls. Quoted text beside a time or a boolean is read as one (`language/planner.rs`).

**Test.** `test_planning.py`: `a_call_on_bare_nulls_fits_any_type`; `test_sql_functions.py`.

**Cost.** The column of an `ifnull` with no `AS` is named for `coalesce`.
