# A follower went on after its backup had lost a whole log

**Found by** an independent test of backups, run by a model.

**Showed.** `backup --follow` reported rounds, and the table could not be read in the backup.

**Cause.** Only a head that the process remembered told a lost log from an empty one, and it had never read the logs that it began.

**Fix.** The check fails on an empty log of a table that the backup knows, and the copier reads the lake log that it has begun. The follower ends, and the next run copies the log again.

**Test.** `a_follower_ends_if_a_log_that_it_began_is_lost_whole`.

**Cost.** One more read of the backup's lake log after the first round.
