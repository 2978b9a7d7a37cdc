# A subscriber resumed from the stale copy of a damaged output

**Found by** an independent test of backups, run by a model.

**Showed.** A subscriber's output was dropped as damaged. In the backup the subscriber resumed from an earlier place, and wrote rows to another table twice.

**Cause.** The output's copy had stopped at an earlier round, and passed for a live table.

**Fix.** Such an output counts as gone, so the subscriber gets `ExpiredError`, as it does in the original.

**Test.** `test_no_subscriber_resumes_from_a_stopped_copy` in `python/tests/storage/test_backup_safety.py`.

**Cost.** None.
