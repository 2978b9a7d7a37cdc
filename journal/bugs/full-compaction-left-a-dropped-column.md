# A full compaction left a dropped column

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** Beside a compactor that had begun before the drop, `compact --full` succeeded, and a live file still had the column. It also succeeded if it could not read an imported file that had it.

**Cause.** A full run waited only for dead rows, and passed over files that were added after it began.

**Fix.** It also goes on until no file of its rows may hold a dropped field, and fails if one is left.

**Test.** `a_full_run_erases_a_dropped_column_beside_a_compactor_that_began_before_the_drop`.

**Cost.** In a table that has dropped a column, a full run reads the list of files once more for each survey.
