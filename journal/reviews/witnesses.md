# The witnesses

A review of [the witness of each position](../bugs/bookmark-put-back.md), by somebody who did not write it. It should stay.

**Held.**

- A segment or a witness that was stalled, answered late or landed late, five hours after its position was trimmed or its table purged and its name used again. No reader or `verify` was alarmed, and later vacuums deleted what it left.
- A lake with no witnesses. Old versions and dropped tables went one retention later than with them, and none earlier.
- One to three lost segments, a warm writer and then a rival, with the bookmark whole. Nobody got a wrong version.
- Builds from before and after, taking turns to write, vacuum and verify one folder. Copies of it, and of a live one in order of key.
- The documents name no bucket policy narrower than a lake, and a reader only gets witnesses.

**Broke.**

- With the bookmark put back, the segment that a refused writer leaves could pass for the lost one. That is [mended](../bugs/segment-in-a-lost-place.md). It was what was left of a wider hole: before witnesses, 118 of 120 such cases went wrong.
- [cleanup.md](../../spec/cleanup.md) said that deleting `end` is enough to go on after a loss. Mended.

**The tests that it changed** are as strict. Exact counts of requests rose by just the witness's. Tests of the bookmark and the other proofs now lose the witnesses too, and the simulation tests each of the two without the other. No limit, timing or seed was changed.
Two things were missing, and are mended. `a_read_that_was_held_up_does_not_excuse_a_claim_from_the_bookmark` had come to pass by the witness alone. And no test in `gaps.rs` had a bucket with delays, so none met the rules for a busy log.

**A test that failed now and then.** `test_ctrl_c_in_a_write_gives_the_id_to_resolve` took its child's first claim for saved. In 7 of 80 runs under load that had lost its position to the note of the table's creation, so `resolve` was right to say no. The creating handle is now closed first, and 80 of 80 claims won.
