# A DuckDB transaction saw half of a transaction

**Open.** In part: if DuckDB's clock is ahead of the catalog's, a transaction that is saved within that lead of DuckDB's beginning is dated before it, and DuckDB can still see half.
`test_duckdb_sees_all_or_none_though_its_clock_is_ahead_of_the_catalog_s` is expected to fail.

**Showed.** DuckDB counted one table, a transaction added a row to it and to another, and DuckDB then found the row in the other. One query beside a stream of transactions did the same.

**Cause.** DuckDB asks for each table as it was when it began, and was given the latest version, dated an hour early.

**Fix.** A version is dated early only as far as its table's last transaction of several tables. The versions before the last few of those are listed too, each for its own stretch of time, and for any earlier
time DuckDB gets an error (`crates/iceberg/src/mirror/twins.rs`). A transaction has one time in all its tables, so DuckDB sees all of it or none. Its load first waits for any undecided part in the table, which could otherwise be dated before DuckDB began and land after the load.
It also [closes the table's log](A6-past-time-changes.md) up to the time of the request, so that a writer whose clock is behind cannot date a later transaction before it.

**Test.** `python/tests/test_iceberg_moments.py`, with DuckDB.

**Cost.** A load by DuckDB of a quiet table makes an empty record, and so takes as long as a commit, and fails while the bucket cannot take writes. A catalog that is denied them serves the load without, [as any reader does](A6-past-time-changes.md). Each load reads the table's head once more, and the commits since its last, up to 10,000. Each new transaction of several tables costs about three puts, for up to 64 of them.
A DuckDB transaction fails at a table that has had more than 8 since it began, where it used to get a wrong answer. If DuckDB's clock is behind, it misses the transactions of that last stretch, whole.

**Tried.** Refusing every load that is newer than DuckDB's moment would fail nearly every query on a busy table, and listing every version of the hour would take a million lists.

DuckDB sends neither its moment nor anything that ties two loads to one transaction. A query, a transaction and a second query, which must see it, send what the open case sends. But a moment that is later than the load proves that DuckDB's clock is ahead.
So a proxy logged the signpost again for all times after each load. With a right clock 10 of 10 queries passed. With one that was 20 ms ahead all 10 failed, though they read a single table. That is worse than the bug, and a wider margin would have to be waited out by every load.
