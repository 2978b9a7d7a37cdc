# A lost floor could not be put back from a backup

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `verify` named `floor/2`, and an up-to-date backup had no such key.

**Cause.** A backup numbers its own floors.

**Fix.** `repair` writes a lost floor again from what the log says, so no backup is needed. To keep the original's numbers would cost a new backup one put for every floor that each log has ever had.

**Test.** `test_a_repair_writes_a_lost_floor_again`.

**Cost.** A repair lists the floors of each log.
