# Two lost segments passed for the end of the log, and vacuum deleted the later commits' files

**Cannot be fixed here.** A reader misses the loss if the first lost segment's witness was lost with it or never written, and the bookmark is lost or behind as well. `test_and_one_that_has_taken_the_bookmark_too` is expected to fail.

The guards below were later replaced by [receipts](../receipts.md), which stand where this says *witness*.

**Showed.** With two adjacent segments gone, a reader got an old version as the latest. Vacuum wrote its fence into the gap and took all later files for orphans, so putting the segments back no longer helped.

**Cause.** A reader looked one position past a 404, `verify` seven, and cleanup no further than a reader.

**Fix.** A process that opens a log reads every position up to where the next checkpoint would have moved the hint, and must reach the record of the hint's checkpoint (`crates/log/src/read/end.rs`). Cleanup and `verify` also list the log, so for them a gap of any length shows (`crates/cleanup/src/end.rs`). Cleanup does so before it writes anything.

That left a writer who had only just read the log, a long gap with no hint, and the very last segments. For those each log now has a *bookmark*, a small object that names its last segment (`crates/log/src/bookmark.rs`). A committer overwrites it after each win. Every read of the head and every claim that does not follow one at once fetches it at the same time, so it costs no round. A claim that it contradicts is not acknowledged, and no reader takes that segment.
A late put can put it back, so each position also has [a witness](bookmark-put-back.md) that nothing overwrites.

**Test.** `crates/cleanup/tests/cleanup/gaps.rs`, `python/tests/test_lost_segments.py`, `test_the_last_segment_of_a_table_is_lost`, the mutants `bookmark-is-not-read` and `bookmark-bars-no-claim`.

**Cost.** The first read of a log that is not being written just then, and any after a minute without one (25 ms in a folder), takes up to 43 more gets, in one more round. Each vacuum of a log takes as many, and from 1 to 17 listings.
The bookmark takes one get for each read and each claim, and at most one put for each segment: $5.40 a million segments at S3's prices. In a bucket no commit waits for the put, but `close` does, for up to two seconds. In a folder a commit waits for it, which is two more syncs. A copy of a live lake whose bookmark is newer than its log is refused until that is deleted. A new kind of object, which older lakes lack and need not have.

**Tried.** Reading the bookmark beside every claim, even one that follows a read or a win at once, cut the commits that an overloaded store took in simulation from 608 to 399. Probing ahead beside each put would take 45 gets, and sparse probes miss a long gap with few segments after it. Neither shows the loss of the last segment.

**No fix is possible** once nothing tells of the loss. Take one log that ended at a position, and another that went on and then lost all that told of that. A get of any key that can be worked out gives the same in both, yet one must be read and the other refused. One more bookmark only moves the question to its own loss. A listing shows what lies past a gap, if it does not lag, and so cleanup and `verify` list. A reader that listed would be no surer, since a listing may lag for any time.

A witness is written after its segment, so a committer that dies in between leaves none. The bookmark covers for that, and the witness for a bookmark that was put back. Only both faults at once, and then the loss of just that segment, go unnoticed.
A writer that is refused for a lost segment leaves its own in that place, but [nobody takes it](segment-in-a-lost-place.md).

## A log that goes on without them

Its positions and versions are given again, and other logs still speak of the old ones by number. So neither a [transaction](lost-verdicts-hid-commits.md) nor a [pin](pin-of-a-lost-version.md) goes by a number or a date any more: each checks the commit's request.
A transaction whose lost verdict only one table had noted was in that table alone. A snapshot of both tables now refuses that, and [`ledgerline repair`](../repair.md) mends it.
The tests are `python/tests/storage/test_repair.py`, `crates/cleanup/tests/cleanup/repair.rs` and `test_a_lost_verdict_that_one_table_has_noted_leaves_no_half_of_a_transaction`.

### The attempt on half a transaction

The second table's log and the lake log are just what they would be if the writer had died before its verdict. So no rule that reads only those two can help, and any other costs requests in a sound lake.

**Tried.** A reader that found an undecided part read the heads of the part's other tables. If one had a commit of that request, and the lake log, read again, had no verdict, it refused. That passed the test, and stopped a vacuum too. It failed two variants, each of which still showed one half:

- An append to the second table came first. Its committer had the part aborted, and after that nothing is undecided.
- The first table had taken 300 more commits, so its head no longer held that one.

To close both, every abort and every read that meets an undecided part would have to replay the other tables' logs from when the part was placed. A dead writer's part could then not be cleared while any of those tables was damaged, and the evidence still goes when they are trimmed. The attempt was not kept, as it adds a read of each other table to every read that meets a transaction under way, and the next append undoes it.
