# Half a copy of a shard kept its space until the node restarted

**Showed.** By reading: if the sender of a copy died, and its successor chose another node, nothing removed the pages that had arrived.

**Cause.** A copy was dropped only by the next page for its shard.

**Fix.** One that has had no page for a minute is dropped (`testing/store/src/replica/copy.rs`).

**Test.** `a_copy_is_dropped_once_its_sender_is_silent`. Beside it, `a_copy_that_fails_to_flush_keeps_neither_memory_nor_space` tests an earlier fix.

**Cost.** A sender that was frozen for longer starts again.
