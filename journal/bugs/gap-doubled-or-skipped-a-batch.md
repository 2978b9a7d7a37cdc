# Closing a gap doubled or skipped a batch

**Found by** an independent test of the closing of gaps, run by a model.

**Showed.** `repair` restored a lost commit's files, but not its writer's sequence, its subscriber's place or its part in a transaction, so the batch was written again. Without the files, a later place passed over the lost batch. A source's subscribers kept numbers that now named other commits.

**Cause.** Only files and row ids were weighed to tell whether the later commits could stand without the lost ones.

**Fix.** Such a gap is refused, and nothing is changed.

**Test.** `test_a_gap_is_not_closed_if_that_would_double_or_skip_a_batch`.

**Cost.** These tables need the lost segment from a backup.
