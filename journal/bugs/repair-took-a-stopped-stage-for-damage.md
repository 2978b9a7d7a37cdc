# `repair` took a stopped stage for damage

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** On a whole lake it exited with 1, said that the stage had lost batches with the end of its output, and advised unsubscribing it.

**Cause.** A stopped subscriber has the same standing as one whose output has lost commits.

**Fix.** A repair leaves a stopped subscriber to `resume`.

**Test.** `test_a_repair_takes_no_stopped_stage_for_damage`.

**Cost.** None.
