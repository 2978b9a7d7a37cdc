# The audit log gave a commit another writer's version

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** Beside another writer, 8 of 26 lines had a version that their user had not made. A transaction's line had none.

**Cause.** The version was that of the answer, which is the latest.

**Fix.** The version is noted where the commit is saved, for each of its tables.

**Test.** `test_the_audit_log_has_each_commits_own_version`.

**Cost.** A repeat that saves nothing has no version in its line.
