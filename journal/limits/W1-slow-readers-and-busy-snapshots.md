# A very slow reader is told that even the latest version has expired, and a snapshot can give up

Both are still so. Each is an error that says what to do, and neither gives a wrong row.

**The slow reader** (`a_reader_that_is_slower_than_the_retention_is_told_so`). A read that takes longer than the table's retention finds that cleanup has trimmed what it was reading. It begins again, for 30 s.

**No fix is possible.** A reader only gets, so a cleaner cannot tell a slow reader from none. With none, erasure demands that it deletes a version one retention after the next. With one, the read would need it kept.
The reader could only begin again for ever, which is [the hang that this replaced](../runs/checks.md#what-it-found). One that may write can make the two differ: that is a pin.

**The snapshot** is refused after 14 rounds, if several of its tables keep gaining commits that are dated before its newest. A date that is ahead of the reader's clock [no longer does that](../bugs/snapshot-waited-for-a-wrong-date.md). It takes committers whose clocks are over 16 s behind, and so a whole store that is wrong.

**No fix is possible** once dates say nothing of order. A reader finds that `a` has moved since it read `z`, and then that `z` has moved since it read `a`, and so on. Each new commit may or may not have been acknowledged before the one that it holds in the other table,
and the logs are the same either way. So no pair of versions is known to be in order. [Reading until nothing moves](../ordered.md) was built, and one writer starved it.
Writers could record the order, by each taking a verdict in the lake log: [B11](../bugs/B11-order-between-processes.md) has what that cost.
