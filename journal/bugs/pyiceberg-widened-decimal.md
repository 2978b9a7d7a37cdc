# PyIceberg raises at a long number in a filter of a widened decimal

**Left to PyIceberg.** It is an error, never a wrong answer. `test_pyiceberg_filters_a_widened_decimal_by_a_number_that_the_old_type_lacked` is expected to fail.

**Showed.** `v < 12345.00`, after `v` was widened from four digits to ten, while a file from before was still live.

**Cause.** PyIceberg binds a filter to each file's types.

**Not fixed.** A [copy](files-from-before-a-change-of-columns.md) of each older file would avoid it. But that keeps the table from every engine until all are copied, which is worse than the error.
