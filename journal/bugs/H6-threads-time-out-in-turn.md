# In an outage, N threads on one handle waited N timeouts

**Showed.** The last of 20 threads with a timeout of 2 s failed after 40 s.

**Cause.** Callers waited with no deadline for whoever was reading the log, the clock or the probe. They shared its success, but after its failure each tried in turn.

**Fix.** `Objects::in_time` ends a wait once it has had the handle's patience and a request has failed meanwhile. It guards those three, a transaction's cut, a view's unresolved keys, manifest pieces, the key index's root and the catalog's loads.

**Test.** `test_threads_that_share_a_handle_do_not_take_turns_to_time_out`.

**Cost.** A read of a log that has taken longer than the patience now fails if another request of its handle, for the same table, fails meanwhile. At first a failure for any table did that: see `long_work_on_a_log_is_ended_only_by_a_failure_there`.
