# A snapshot could go back to before a commit that it had already read

**Showed.** [The unfinished work](../reviews/unfinished-work.md) had a test of it, which failed here too.

**Cause.** A snapshot reads on from a head to which it has applied verdicts, and so asks only about later parts. If one of those had lapsed, it was handed a head that was read afresh, with verdicts only for the parts that it had asked about.
The earlier parts were undecided again, and the commits behind them were gone from its view.

**Fix.** Whenever a fresh head is read for a lapsed part, the verdicts are found for all of that head's parts.

**Test.** `the_head_that_is_read_for_a_lapsed_part_keeps_the_verdicts_before_it`.

**Cost.** Only where a part has lapsed: perhaps one more search of the lake log, and one more read of the head.
