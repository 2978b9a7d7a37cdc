# `repair` lost a pin that a later checkpoint had

**Found by** an independent test of repairs and backups, run by a model.

**Showed.** The lake log had a gap under a checkpoint, and readers still saw a pin that was made in it. After `repair` the pin was gone, or stood for an earlier version, and a vacuum expired its version.

**Cause.** The repair deleted the hint. Readers then replayed the fillers, which lacked the pin, while the checkpoint had it.

**Fix.** The fillers get records that bring pins and namespaces to what the next checkpoint has. The repair also writes a new hint.

**Test.** `test_the_pins_that_a_later_checkpoint_has_outlast_a_gap_in_the_lake_log`.

**Cost.** Such a repair reads the later roots once more.
