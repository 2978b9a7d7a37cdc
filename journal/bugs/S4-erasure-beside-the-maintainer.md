# The documented erasure left the row, if the maintainer was rewriting its file

**Showed.** `compact(effort="full")` returned as if done, and the maintainer then committed a copy of the deleted row.

**Cause.** A run stopped waiting for a reservation once it was renewed. It also ended in silence after many setbacks, or at an imported file that it might not read.

**Fix.** A full run goes by its result: it ends well only when no row that was dead at its start is in a live file. It waits for rivals and rewrites what they wrote. Otherwise it fails, and says why.

**Test.** `a_full_compaction_outlasts_a_rival_that_is_copying_the_row_or_says_that_it_did_not`.

**Cost.** A full compaction may wait up to ten minutes for other compactors.
