# An overwrite's rows escaped a transaction that had been yielded to

**Found by** an independent test of writes, run by a model.

**Showed.** A job updated table `a` and overwrote `b` with key 2. It yielded in `a` to a transaction that also deleted key 2 from `b`. Both were saved, and key 2 stayed, which neither order gives.

**Cause.** Only tables that the job had not read were held against such a transaction. And a delete or an update that had matched no row passed for an append.

**Fix.** `draft/redo/others.rs` holds every written table against it, and refuses the job if the other may have touched rows whose keys the job does not claim. That covers an append beside `since` too.

**Test.** `test_new_rows_do_not_escape_a_transaction_that_was_yielded_to`, with three kinds of write and four of rival.

**Cost.** The log has no conditions, so any delete or update by a condition in that table refuses the job. A change by key refuses it only if their bounds meet.

**Left.** [A later write of a rival's key](yield-overwrote-a-rivals-follower.md) could still be half overwritten.
