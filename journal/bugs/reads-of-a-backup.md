# Reading a backup could end it, or give a past that later changed

**Found by** independent tests of backups and of recorded requests, run by models.

**How it showed.** Polling a named subscription ended a backup, and so did readers beside a relay. A read at a time after the last round gave other rows after the next.

**Cause.** A poll saved its place past a compaction, and a relay closed times for its readers. A reader with no relay took every time for closed.

**Fix.** Neither writes to a backup. Rounds record their time, and a later one is refused.

**Test.** `test_no_read_ends_a_backup` in `python/tests/storage/test_backup_safety.py`. Also `test_a_time_after_the_last_round_is_refused_until_the_next`.

**Cost.** A run with nothing to copy saves a round, and an idle follower one a minute. A reader beside a relay may read one bookmark in its life.
