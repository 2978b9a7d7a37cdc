# A large `LIMIT` on two rows aborts the process

**Showed.** `SELECT DISTINCT ... ORDER BY ... LIMIT 2147483647` asked for 309 GB at once. So did a large count given to `repeat`, `lpad`,
`array_repeat` or `approx_percentile_cont`.

**Cause.** DataFusion sets memory aside by a number that the user wrote, and an allocation that fails ends the process.

**Fix.** Its top-k aggregation is off. The functions measure their result first, against the memory that is left (`language/sizes.rs`), and a digest
has at most a million centroids.

**Test.** `test_memory.py`: `a_large_number_takes_no_memory`, `what_cannot_spill_is_refused`.

**Cost.** A grouped query with a `LIMIT` keeps all its groups.
