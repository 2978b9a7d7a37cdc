# A released pin with no snapshot failed every vacuum and backup

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** Both failed for good, while `verify` and `repair` found nothing wrong.

**Cause.** Cleanup read the snapshot to find the pin's files, and a copier copied it for that purpose.

**Fix.** Cleanup finds those files by a listing instead, and a copier goes on without the snapshot.

**Test.** `test_a_released_pin_that_cannot_be_read_holds_up_no_vacuum_or_backup`.
