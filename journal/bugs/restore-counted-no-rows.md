# A restore said that it had added and removed no rows

**Showed.** Its `rows_added` and `rows_removed` were 0, though it took away rows and brought others back. The table itself was right.

**Cause.** Only writes of rows filled them in.

**Fix.** A restore counts as an overwrite of the whole table does: the rows that it found, and those of its target. An append that races it outlives it, and is in neither.

**Test.** `test_a_restore_counts_the_rows_that_it_replaces_and_those_that_take_their_place`.

**Cost.** None. `history` still gives what the log holds: the rows in a commit's new files, and those that it marked dead.

**Tried.** Counting only the rows that differ was weighed. It must read the ids in compacted files, so a damaged file would stop the restore that takes it away.
