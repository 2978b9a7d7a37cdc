# `verify` passed a backup that lacked a table, or the lake's log

**Showed.** It said "ok" of a copy in which a table, or every table, could not be opened.

**Cause.** Each log was checked alone, and an empty log is sound.

**Fix.** The logs are checked against each other (`crates/cleanup/src/agreement.rs`). That also finds a copy whose halves were taken before and after a transaction. A lost rename shows in the time at which its table noted it, and any lost last segment in [the bookmark](D28-lost-segments.md). An empty place is `NotFoundError`. `verify` goes by no cache of its process.

**Test.** `python/tests/test_backups.py`.

**Cost.** A listing for each table's folder, a second replay of the lake log, and a few gets for each table.
