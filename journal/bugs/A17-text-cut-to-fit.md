# The command's `append` changed times, decimals and floats that did not fit

**Showed.** 1.239 became 1.24, 1e300 infinity, and a time lost its milliseconds.

**Cause.** Arrow's parsers made each value fit before the table's check saw it.

**Fix.** Text files are read as text, and `from_text` in `crates/data/src/text.rs` converts each value exactly or fails. `conform::cast` also refuses to make infinity of a number.

**Test.** `python/tests/test_values_as_given.py`: `test_text_is_appended_exactly_or_refused`.

**Cost.** Parsing is slower, by an amount not timed. A JSON number is no longer taken for a count of days or microseconds, and in a text column it is kept as it is written, where it was refused.
