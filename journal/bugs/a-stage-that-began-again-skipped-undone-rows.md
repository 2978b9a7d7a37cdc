# A stage that had begun again skipped the rows that a restore undid

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** A stage was unsubscribed and began again after version 2, or its output was dropped and brought back. A restore of the output then undid the rows of version 2, and the stage went on with version 3.

**Cause.** The output held no place that could stop it, or none at the restored version. Its record began after the undone work.

**Fix.** A restore reads the commits that it would undo, and finds each name's first rows there. It is refused if that name's record begins after them, and it has no earlier place to go back to. The error says to unsubscribe it first.

**Test.** `test_a_stage_that_has_a_later_start_skips_no_undone_row`, and its control `test_a_restore_that_keeps_a_stages_work_does_not_mind_its_later_start`.

**Cost.** A restore of a table that has ever been a subscriber's output reads all the commits that it undoes. If those have expired, as behind a pin, it cannot check.
