# A drop that `repair` had put back could not be undone

**Found by** an independent review of the design, run by a model.

**Showed.** `dropped()` listed the table, `undrop_table` found none, and the table was purged in time.

**Cause.** Repair dated the drop anew in the lake log, and an undrop needs both logs to have one date.

**Fix.** Repair gives the table's log the new date too, unless a purge has begun.

**Test.** `test_a_drop_that_a_repair_has_dated_anew_can_be_undone`.

**Cost.** None.
