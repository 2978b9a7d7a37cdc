# A backup of a backup claimed times that it lacked

**Found by** an independent test of backups, run by a model.

**Showed.** A read at a past time in the second backup gave fewer rows than it did after the next rounds.

**Cause.** A round was dated by the start of its run, however far behind its source was.

**Fix.** The round and its report are dated no later than the source's own round.

**Test.** `test_a_backup_of_a_backup_has_no_later_time_than_that` in `python/tests/storage/test_backup_safety.py`.

**Cost.** None.
