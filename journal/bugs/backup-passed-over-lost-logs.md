# A backup reported success without a lost segment or log

**Found by** an independent test of backups, run by a model.

**How it showed.** A follower stopped at a lost segment and went on reporting success. A first backup was saved though a whole log was lost.

**Cause.** One 404 counted as no news, and an empty log as a whole one.

**Fix.** Each round reads receipts and bookmarks, and holds the staged logs against each other. A first round also looks for tables that the lake log has lost.

**Test.** `whatever_the_lake_has_lost_or_damaged_a_backup_that_succeeds_is_whole` in `crates/ledgerline/tests/tables/backup`. `test_a_lake_that_has_lost_a_whole_log_is_refused` in `python/tests/storage/test_backup_safety.py`.

**Cost.** An idle table is polled with about four gets in place of two, by reading the code. A first round lists the folders of tables.
