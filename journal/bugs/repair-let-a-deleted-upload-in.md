# After a repair, a handle committed an upload that a vacuum had deleted

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The commit was saved, and the table lacked its file.

**Cause.** The fence that refused the upload was lost with the vacuum's segments.

**Fix.** A repair gives each table that has lost segments the fence that a vacuum would. It does so after it has made transactions whole, since a log passes for having every request from before its fence.

A repair that was killed between those steps raised no such fence, and if the lost segments had shortened the grace, the fence was too low. [A stored plan, and a note of the cleaner's](../repair-plan.md) ended both.

**Test.** `test_a_handle_cannot_commit_an_upload_that_a_lost_vacuum_deleted` and `test_an_upload_within_its_grace_outlasts_a_repair`.

**Cost.** One more segment in each such table.
