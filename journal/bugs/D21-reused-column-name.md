# A stale engine's append stored null in a column whose name was reused

**Showed.** A column was dropped and added again. An engine that had loaded the table before was told that its values were saved.

**Cause.** Its file was given today's revision, so the rule for stale files never looked at it.

**Fix.** The folder of a load names the revision, and so does the snapshot. The older of the two is judged by the same rule as a native writer's.

**Test.** `test_rows_under_a_name_that_now_means_another_column_are_refused`.

**Cost.** None.
