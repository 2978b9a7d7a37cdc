# `adopt` shifted early dates of Spark 2, and 96-bit times of Spark 3.0

**Found by** an independent test of moving in, run by a model.

**Showed.** 0001-01-05 read as 0001-01-03. The files were made in those versions' form, and not by them.

**Cause.** Such files tell their calendar only by Spark's version.

**Fix.** A version below 3.0 counts as legacy, or below 3.1 for 96-bit times. So does a file with Spark's schema and no version, and one in which Hive notes that calendar.

**Test.** `test_only_what_a_legacy_calendar_shifts_is_refused`.

**Cost.** 96-bit times have no usable statistics, so each adoption reads those of such files.
