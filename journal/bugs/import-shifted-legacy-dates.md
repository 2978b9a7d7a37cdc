# `import` and the command shifted dates in Spark's legacy calendar

**Found by** an independent test of moving in, run by a model.

**Showed.** 0001-01-05 was stored as 0001-01-03.

**Cause.** Only `adopt` looked for that calendar.

**Fix.** All three use `data/src/calendar.rs`. It reads the values where statistics do not settle it, so a file is refused only for a value that would be shifted.

**Test.** `test_only_what_a_legacy_calendar_shifts_is_refused`.

**Cost.** The 96-bit times of such a file are read once more.
