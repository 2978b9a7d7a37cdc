# `repair` said nothing of a subscriber whose output had lost a batch

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** It exited with 0. The subscriber got `ExpiredError`, and `subscribers()` gave a version past the lost batch.

**Cause.** Repair looked only at offsets. The record had passed a compaction after that batch, and its version was given as the place.

**Fix.** Repair names every subscriber whose place is lost. `subscribers()` and cleanup go by the offset that is left, or by 0 if none is.

**Test.** `test_repair_says_how_far_a_subscriber_got_whose_output_has_lost_batches`.

**Cost.** Repair reads each subscriber's output.
