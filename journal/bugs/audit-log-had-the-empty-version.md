# The audit log gave a create with rows the version before them

**Found by** an independent test of the audit log, run by a model.

**Showed.** After PyIceberg had created a table with rows, the line had version 0, which is empty.

**Cause.** [Each change notes its own version](audit-log-had-anothers-version.md), but every create noted 0. A create's rows are its version 1.

**Fix.** It notes the version that was saved.

**Test.** `test_it_has_the_version_of_the_rows_that_a_table_was_created_with`.
