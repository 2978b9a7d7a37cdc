# A deeply nested `coalesce` fails in a fallback that it does not need

**Open.** It now takes seven levels, each within another operation, where it took four.

**Showed.** `coalesce(1 + coalesce(1 + coalesce(1 + coalesce(a, 0), 0), 0), s::INT)` failed on a row whose `s` was no number.

**Cause.** The form that keeps planning from doubling is a function, and a function's arguments are all computed.

**Fix.** In part: one whose fallback is computed keeps DataFusion's form for three more levels. The rest needs a physical expression of our own.

**Test.** `test_planning.py`: `a_fallback_that_is_not_needed_cannot_fail`, whose deepest case is expected to fail.

**Cost.** Such a value is written out up to 64 times, and not 8.
