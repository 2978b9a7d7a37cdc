# A subscriber's write was dated before the commit that it had read

**Found by** an independent test of the core, run by a model.

**Showed.** With one relay's clock 0.9 s fast, a snapshot at the write's time had the copied row and lacked its source.

**Cause.** Commits that a relay gave to a follower did not count as seen by the process.

**Fix.** They do.

**Test.** `a_follower_needs_no_barrier_to_write_after_what_a_relay_gave_it`.

**Cost.** None.
