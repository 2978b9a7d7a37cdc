# A deeply nested `coalesce` failed in a fallback that it did not need

**Showed.** `coalesce(1 + coalesce(1 + coalesce(1 + coalesce(a, 0), 0), 0), s::INT)` failed on a row whose `s` was no number. So did any `coalesce` after a `random()`.

**Cause.** The form that keeps planning from doubling is a function, and a function's arguments are all computed.

**Fix.** The function holds its fallbacks itself, and is given only the columns that they read. It computes each for the rows that are still null (`language/once.rs`).

**Test.** `test_planning.py`: `a_fallback_that_is_not_needed_cannot_fail`, `a_fallback_is_computed_for_the_rows_that_need_it`.

**Cost.** Such a fallback is compiled for each batch that needs it.
