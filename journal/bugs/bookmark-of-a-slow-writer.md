# A writer that had been held up hid the loss of a log's last segment

**Showed.** A writer woke from a long pause in its claim and overwrote [the bookmark](D28-lost-segments.md) with its own old position. A later loss of the last segment then passed for the end of the log.
And a writer whose read of the log was held up claimed without a look at the bookmark. It was told "saved" at a position that a rival had written and the store had lost meanwhile.
And a put of the bookmark that was held up landed on top of a rival's later one. So did a prompt put that had waited for an earlier one, or for its segment's note.

**Cause.** Every win wrote the bookmark, whatever it had just read there. And a read counted as fresh from its end, however long ago its answers were given.

**Fix.** A win leaves a later bookmark alone. A claim looks if the read or claim before it began over 500 ms ago (`crates/commit/src/committer/claim.rs`).
A put that lands late is covered by [the witnesses](bookmark-put-back.md).

**Test.** `a_writer_that_wakes_does_not_put_the_bookmark_back`, `a_read_that_was_held_up_does_not_excuse_a_claim_from_the_bookmark`, `a_bookmark_that_lands_late_hides_no_loss`, `nor_if_its_writer_closes_meanwhile`, `nor_does_one_that_had_to_wait_for_an_earlier_one_or_for_its_note`.

**Cost.** One more get beside a claim that follows a slow request, and no more rounds.
