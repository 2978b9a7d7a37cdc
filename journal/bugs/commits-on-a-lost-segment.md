# A running committer acknowledged commits on top of a lost segment

**Found by** an independent test of lost segments, run by a model.

**Showed.** A table's last segment was lost, and its relay acknowledged 100 more appends that no scan could read. `repair` then refused the gap.

**Cause.** The committer held receipts against the state in its memory, and never looked for a segment that it had seen.

**Fix.** [Committers look again, and `repair` closes a gap](../rechecks-and-gaps.md). A relay says when a damaged log has taken nothing, so the writer gets `CorruptError` and no unknown outcome.

**Test.** `test_a_running_committer_puts_nothing_on_a_lost_segment`, and `a_committer_stops_within_five_seconds_of_a_loss_and_a_repair_keeps_its_commits`.

**Cost.** A commit after a rest waits for one round of gets, and a transaction for up to two. A log that is being written takes a get for each segment since its checkpoint every 4 s, which is about 16, and one for each new segment.
