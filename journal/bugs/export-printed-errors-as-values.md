# An export printed an error in place of a time, and succeeded

**Showed.** `scan --format jsonl` gave `"ERROR: Cast error..."` for a timestamp beyond the calendar, and CSV gave `<invalid>` for a huge duration, with exit code 0.

**Cause.** Arrow's writers print their complaint as the value.

**Fix.** The least and greatest time of each column are tried first, at any depth, and the export fails if either cannot be printed.

**Test.** `test_an_export_fails_at_a_time_that_it_cannot_print` in `python/tests/test_values_as_given.py`.

**Cost.** Two passes over each exported column of times.
