# A backup lost a transaction after the lake's log was repaired

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A gap in the lake log held a verdict that no table had noted. `repair` and the next `backup` exited with 0, and the transaction left the backup too.

**Cause.** The filler had the lost segment's id, so the backup followed on, and copied the tables' notes of an abort.

**Fix.** The later segments and roots get new ids, as in a table's log. A verdict that may be lost must be given up.

**Test.** `test_a_backup_keeps_a_transaction_that_was_lost_in_a_gap_of_the_lake_log`.

**Cost.** After such a repair the lake needs a new backup.
