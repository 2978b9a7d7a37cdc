# A damaged round shut a lake that had been a backup

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** It could not be opened, verified, repaired or backed up.

**Cause.** The search for the last round failed on any damaged one that it met.

**Fix.** The search passes over all but the last, and the first of a backup that has not ended. A repair writes that again as `ended` if a bookmark shows that the lake has been written to.

**Test.** `test_a_lake_that_was_a_backup_outlasts_a_damaged_round`.
