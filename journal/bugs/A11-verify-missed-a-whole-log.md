# `verify` passed a backup that lacked a table, or the lake's log

**Open.** In part: if the lake log's last segment is lost and held only a rename, the table has its old name and `verify` passes. Nothing else in the lake tells of a rename. `test_the_last_segment_of_the_lake_log_held_a_rename` is expected to fail.

**Showed.** It said "ok" of a copy in which a table, or every table, could not be opened.

**Cause.** Each log was checked alone, and an empty log is sound.

**Fix.** The logs are checked against each other (`crates/cleanup/src/agreement.rs`). That also finds a copy whose halves were taken before and after a transaction. An empty place is `NotFoundError`. `verify` goes by no cache of its process.

**Test.** `python/tests/test_backups.py`.

**Cost.** A listing for each table's folder, a second replay of the lake log, and a few gets for each table.
