# A quote that was never closed made one row of the rest of a CSV file

**Showed.** `append` saved 1 row of 1,000, and exited with 0.

**Cause.** Arrow's reader takes the end of the file, or any later quote, to close a value.

**Fix.** Our own reader, `crates/cli/src/files/records.rs`, refuses a quoted value unless it is closed just before a comma, a line's end or the file's.

**Test.** `python/tests/test_values_as_given.py`: `test_a_quote_that_is_left_open_is_refused`.

**Cost.** `create` makes one more pass over the bytes. `"a"b`, which was read as `ab`, is refused.
