# `resolve` called a pin saved that was never made

**Found by** an independent test of the core, run by a model.

**Showed.** In an outage, `pin` ended with an unknown commit. `resolve` said that it was saved, but there was no pin, so the versions expired.

**Cause.** The id was that of the snapshot's barrier.

**Fix.** A barrier gives its id to nobody, and fails with `UnavailableError`.

**Test.** `a_barrier_that_gets_no_answer_leaves_no_id_to_resolve`.

**Cost.** None.
