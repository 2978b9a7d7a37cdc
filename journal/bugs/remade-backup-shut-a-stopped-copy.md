# A backup that was made anew shut the only sound copy in the next

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A table was dropped while damaged. The first backup was then made again, and its next run shut the copy in the second. The second also refused to go on from the original.

**Cause.** A backup that had never had the table did not record that it was shut while damaged. The address was checked even for a copy that was already stopped.

**Fix.** It copies that mark. A stopped copy stays stopped, whatever the address.

**Test.** `a_stopped_copy_outlasts_the_backup_that_it_came_through`, `test_a_backup_of_a_backup_goes_on_from_the_original_with_a_stopped_copy`.

**Cost.** None.
