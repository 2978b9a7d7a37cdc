# A redone statement failed on a row that an overwrite had removed

**Found by** an independent test of redone statements, run by a model.

**Showed.** `SET v = 100 / v` failed on a zero that one racing overwrite had brought and the next had removed.

**Cause.** A pass that follows overwrites reads the files that they removed, and decides only afterwards whether those matter.

**Fix.** If such a pass fails on a value, the statement starts again.

**Test.** `test_an_update_does_not_fail_on_a_row_that_came_and_went`.
