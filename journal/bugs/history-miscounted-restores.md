# History miscounted the rows of restores and compactions

**Found by** an independent trial of a data team's daily work, run by a model.

**Showed.** A restore that removed two rows showed `+0 -0`, and a compaction of five showed `+5 -0`.

**Cause.** History counted the rows of new files and the rows that were killed, which is not what those two do.

**Fix.** A restore stores its counts, which are those of an overwrite, and the command prints them. A compaction shows none. An older release's restore shows an unknown number deleted.

**Test.** `test_history_counts_the_rows_that_came_and_went`.

**Cost.** A program that read a compaction's size from `rows_added` must use `bytes_added`.
