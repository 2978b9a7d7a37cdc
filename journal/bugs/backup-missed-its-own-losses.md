# `backup` succeeded though its own bucket had lost or damaged objects

**Found by** a model's reading of the copier.

**Showed.** A run exited with 0, and `verify` of the backup failed.

**Cause.** What had been copied was never read again.

**Fix.** Each run checks the backup and copies again what it lacks. A [large one is sampled](../backup-safety.md#damage). A purged table gets its floor back. The errors for a lost floor and a lost first round name those as causes.

**Left.** A purged table is not looked for if the lake log is itself too long for the sample. To check everything would make each run read the whole backup, and to go through it in turns needs a cursor in the rounds.

**Test.** `whatever_the_backup_loses_the_next_run_mends_it_or_fails`, `a_follower_mends_its_backup_and_ends_if_it_cannot`, `test_a_backup_gets_back_what_says_that_a_table_was_purged`.

**Cost.** By default each run reads about 4,000 segments and a few gigabytes at most, and makes a request for each live or pinned file.
