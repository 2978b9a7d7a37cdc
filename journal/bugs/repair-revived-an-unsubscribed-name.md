# `repair` of a sound lake revived an unsubscribed name

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The previous release unsubscribed a name. After a repair it resumed at its old place.

**Cause.** An offset with no record was taken for a loss, but that release leaves no mark in the output.

**Fix.** Repair looks for the removal in the followed table's log, and restores nothing if it is there or may have been trimmed.

**Test.** `a_repair_revives_no_subscriber_that_was_ended_in_its_record_alone`.

**Cost.** Repair replays the retained log of each table that has such an offset.
