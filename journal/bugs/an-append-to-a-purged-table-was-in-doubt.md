# An append to a purged table had an outcome that could not be resolved

**Found by** an earlier independent test, run by a model.

**Showed.** It raised `CommitUnknownError`, and `resolve` then raised `IndeterminateError`.

**Cause.** A purged log cannot take the withdrawal that settles a request.

**Fix.** No commit is dated more than a minute before its request began. So if the lake shows that the table was dropped earlier than that, the request was never saved, and the call raises `NotFoundError`. Within that minute a paused writer's commit might have come before the drop, so the doubt stays, for a table whose retention is shorter still.

**Test.** `an_append_to_a_table_that_was_purged_long_ago_is_known_not_to_be_saved`. The short case is still an expected failure in `python/tests/known_issues/test_writes.py`.

**Cost.** One read of the lake log, on that path alone.
