# `adopt` gave a dropped column's values to the one that took its name

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** An Iceberg table had files from `add_files`. Its column `a` was dropped, and `b` was renamed to `a`. The adopted table had the dropped column's values, 10 where the source gave 20.

**Cause.** The name mapping then gives one field both names, and the file has both. The table took the first, and PyIceberg takes the last.

**Fix.** Such a file is refused, at any depth. Neither choice is right in general: after dropping `b` and renaming `a`, it is PyIceberg that gives the dropped values.

**Test.** `test_a_file_with_two_of_a_columns_mapped_names_is_refused`.
