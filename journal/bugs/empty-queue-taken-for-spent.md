# A `map` over a queue is refused once it is staged while the queue is empty

**Showed.** One `map` over an iterator of the caller's own was given to `stage` again while it had nothing to give. That was refused, and so was every later use. A transaction did the same.

**Cause.** [The fix for retries](spent-columns-and-retried-transactions.md) guessed from "no rows" that an earlier try had lost them.

**Fix.** What a source gives no longer decides. An iterator is read once. One of the caller's own class, or a `map` or `filter` over one, may be given again until a write or a transaction that took it fails.
Rows that `stage` has returned are the caller's to commit.

**Test.** `test_a_map_over_an_empty_queue_may_be_staged_before_its_last_rows_are_committed`, `test_a_queue_is_refused_after_a_transaction_lost_its_rows`.

**Cost.** A caller who drops a queue's staged rows, or leaves their transaction open, is not told so by the next write.
