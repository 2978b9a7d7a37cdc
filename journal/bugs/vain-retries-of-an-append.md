# A PyIceberg append that had lost a key took minutes to fail

**Showed.** Under faults it took over 150 s, in five attempts. [The fix of A9](A9-two-upserts-of-a-new-key.md) caused it.

**Cause.** PyIceberg sends the same files again after any conflict, four times, within half an hour. Each attempt also loads the table and writes new manifests.

**Fix.** A table with a key shows `commit.retry.total-timeout-ms` as 20 seconds, unless it sets that property. The engine starts no retry after that, and its caller gets the conflict.

**Test.** `test_an_append_that_lost_a_key_is_not_retried_for_long`, `test_a_staged_table_does_not_keep_the_limit_on_retries_as_its_own`.

**Cost.** On such a table PyIceberg does not retry any commit that took over 20 s to be refused. Quick attempts are still made five times.

**Tried.** Nothing else was built. Any answer that PyIceberg does not retry is not a conflict to its caller, and a quicker refusal would not spare the engine's own loads and uploads.
