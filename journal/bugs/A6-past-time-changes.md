# A read at a past time changed when a stalled commit landed

**Showed.** A commit was held on its way while a quiet table was read at a later time. Once it landed, that time gave other rows. An engine saw half of a transaction in the same way (A5).

**Cause.** A commit is dated before its put, and a reader took the head as final for any time.

**Fix.** R14: a reader that finds a log open at its time closes it with an empty record, and reads again. The stalled segment loses its position and is dated anew. The lake log is closed too where the answer rests on its names.
A reader that may not write asks a relay to close the time, and believes only the log. If the time stays open, the read fails with `UnavailableError`. So does one at a time that is past by the reader's clock and not by the bucket's.
A relay takes that call without a pass, tells the caller nothing of the log, and closes at most 64 logs a second, each once (`crates/relay/src/closer.rs`). A maintainer closes every log that has been still for 12 hours, so yesterday can be read with no relay.

**Test.** `testing/scenarios/tests/scenarios/past.rs`, the model's `past/stalls`, and `closed_times` in the simulation, with the mutant `r14-queue-is-closed`. `test_a_relay_closes_a_past_time_for_a_reader_that_may_not_write` uses a real relay.

**Cost.** The first read of a time after a quiet table's last record makes one commit's requests, for each such table. A read-only handle spends 2 s on finding out that it may not write, and then one refused put for each such read, so that a denial which passes is not remembered. At 64 a second, its first snapshot of 2,000 quiet tables takes over 30 s with one relay. An idle table gains two segments a day.

**Tried.** A reader that may not write waited until its time was a second old, and then answered. A commit that was stalled for longer still changed that answer.

A commit was made to show itself before it is dated: [each was a transaction](B11-order-between-processes.md), and a reader that may not write waited while a part was undecided, and was refused if that lasted.
No answer changed any more, wherever the commit was stalled. But after a writer that never came back, every later time of that table was refused, and a day later still was. A dead writer must hold nobody up, so it was not kept.

**No fix is possible** that refuses nobody. However many objects a commit writes, one of them is the last that bears on its date, and its bytes are chosen before it is sent. In one history its writer dies just then. In another the request is stalled, and lands next week.
A reader that only gets sees the same in both, and changes nothing. In the first it must answer, without the commit. In the second that answer is wrong, unless the commit counts from later than its own bytes say.
Only the store's date of the object could say so. But a segment that was prompt has just such a date on a node that is ahead, and in every copy of the lake, and there a read at its acknowledged time must have it.
Believing that date would make one wrong node, or any restored backup, lose commits from the past.

Nor does a witness help, as it did for [retention](D14-lifetimes-end-early.md). Cleanup may wait where it cannot tell, and a reader must answer. A segment with no witness was either prompt and acknowledged, so that its date must find it, or late, so that its date must not.
