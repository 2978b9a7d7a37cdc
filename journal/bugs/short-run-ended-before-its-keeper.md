# The short run of `meddling` was now and then undecided

**Showed.** On a crowded machine, one run in twelve ended with "the load was to note a `sought`".

**Cause.** A keeper's turn took 35 s there, and the load ended with the faults, after 36.

**Fix.** After the faults, the load goes on for up to five minutes until each kind of note that it must make has been made. The faults and the demands are the same.

**Test.** `test_short_run[meddling]`, [looped](../reviews/promises.md).

**Cost.** Some seconds, on a slow machine.
