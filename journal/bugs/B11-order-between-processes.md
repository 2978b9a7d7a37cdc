# Between processes, a snapshot may hold a write without one that came just before it

**Open.** No fix was found that a commit could afford.

**Showed.** One process commits to `a` through a committer whose clock is a little fast. Once that is acknowledged, another process that has read nothing commits to `z`.
A snapshot at the second commit's time has it and lacks the first. The window is the difference of the two clocks: milliseconds if machines keep time, at most 4 s, and up to 15 minutes while a whole store is wrong by that much.

A writer's own reads order its commits only if their dates are under 10 s ahead of its committer's (R9). So one committer to which the whole store seems minutes behind breaks that order too.
The simulation's seed 1099520000749 showed it at `6f27532`, and such seeds still fail. No fix was tried: refusing those commits would let one misdated table stop its readers' writes to all others.

**Cause.** Order between tables goes by dates. The second writer learns of the first outside the lake, so nothing carries the first date to it.

**Fix.** None. A job that reads the table which it follows is ordered after it, whatever the clocks say within 10 s.

**Test.** `test_a_snapshot_holds_what_another_process_had_committed_before`, and `test_a_snapshot_holds_what_a_writer_had_read_however_it_was_dated`, which are expected to fail. In the seeds whose whole store is minutes behind, the simulation allows that much more between processes.

**Cost.** None.

**Tried.** These were reasoned about, and not built.

- *Waiting out the doubt before acknowledging.* A store tells the time to a second, and its nodes differ, so each commit would wait for seconds where it now takes a tenth of one.
- *One object that every commit raises and reads.* That is a second hot key for the whole lake, with no compare-and-swap to raise it by.
- *Reading until no table has moved* needs no clock, but [one busy writer starves it](../ordered.md), and it does nothing for a snapshot at a time.
