# A restore brought back the file of an erased column

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** After a column was dropped and compacted away, a restore to the version of the drop made the old file live again.

**Cause.** A restore copied only the files that held erased rows.

**Fix.** It also copies those that may hold a column which its target has dropped.

**Test.** `test_a_restore_brings_back_no_values_of_a_column_that_stays_dropped`.

**Cost.** Such a restore rewrites those files.
