# SQL stored text with an offset in a `DATE` as its day in UTC

**Showed.** `'2027-01-01 23:30:00-05:00'` was stored as 2 January, and `DELETE ... WHERE due =` that text took the rows of 2 January. DuckDB has the day that is written.

**Cause.** Arrow reads such a text as an instant, and takes its day in UTC.

**Fix.** Wherever text becomes a date (a cast, a stored value, a comparison, a union, `to_date`, and within lists and structs), its time is cut off first (`language/days.rs`).
A `TIMESTAMP` still keeps such a text's instant, as `docs/sql.md` has always said: nothing is lost there, since times without a zone are in UTC.

That fix missed the default of `lag` and `lead`, which is now cast as a stored value is.

**Test.** `test_sql_functions.py`, with `-k` of `day_that_is_written`, and `test_a_date_keeps_the_day_of_a_text_with_an_offset`.

**Cost.** One more pass over a column of text that is cast to dates.
