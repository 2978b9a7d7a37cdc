# A repair tore a transaction in a stopped copy without asking

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A backup's copy of a table that was dropped while damaged lost its last segments. `repair` and `verify` exited with 0, and a past snapshot had a transaction in the other table only.

**Cause.** A stopped copy lacks later transactions anyway, so [a repair does not check its parts](repair-took-a-stopped-copy-for-a-loss.md). It went on without the lost segments all the same.

**Fix.** The repair changes nothing until the segments are put back, or the user accepts the loss by the table's id. It asks even if they held no transaction, since it cannot tell.

**Test.** `test_a_repair_asks_before_a_stopped_copy_goes_on_without_its_end`.
