# SQL stores text with an offset in a `DATE` as its day in UTC

**Open.** No fix was tried. Casts, stored values and comparisons would have to change together, or a row would not be found by the text that stored it.

**Showed.** `'2027-01-01 23:30:00-05:00'` was stored as 2 January. DuckDB stores the day that is written.

**Cause.** Arrow reads such a text as an instant, and takes its day in UTC.

**Test.** `test_a_date_keeps_the_day_of_a_text_with_an_offset`. It is expected to fail.
