# A sort or a merge that outgrows memory aborts or panics

**Showed.** 4 GB of rows under a limit of 3 GB ended the process.

**Cause.** Statements had no memory pool, and DataFusion's hash join cannot spill.

**Fix.** `data/src/memory.rs` reads the machine's, the container's and the process's limits, and what is left of them. Operators that can spill share
half of the limit, and joins are split on disk (`sql/src/spill`). The others are refused only when the memory is really running out, so what fitted
before still does. Scans, joins and `to_arrow` look at it every 16 MiB, since not every operator asks the pool. A thread's stack counts in full under
some limits, so the threads are fitted to the limit too.
The margin is at most half of what is free when a statement starts, since the allocator keeps what an earlier one freed.

**Test.** `test_memory.py`: `a_sort_spills`, `a_join_spills`, `what_cannot_spill_is_refused`.

**Cost.** A few reads of `/proc` for each statement. A join spills once its left side takes a quarter of the limit. The last eighth of the limit, up
to 512 MiB, is left unused. A container's limit was not tried in a real one.
