# A full sweep missed a late copy with a recent name

**Found by** the simulation.

**Showed.** A stalled copy of a small file landed after that file had been deleted, and outlasted a full sweep.

**Cause.** The sweep left recent names to the search for orphans, which spares those that were ever committed.

**Fix.** It takes in those names too.

**Test.** `a_full_sweep_takes_a_late_copy_of_a_file_with_a_recent_name`.

**Cost.** A full sweep lists recent names twice.
