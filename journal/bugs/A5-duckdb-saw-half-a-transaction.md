# A DuckDB transaction saw half of a transaction

**Showed.** DuckDB counted one table, a transaction added a row to it and to another, and DuckDB then found the row in the other. One query beside a stream of transactions did the same.

**Cause.** DuckDB asks for each table as it was when it began, and was given the latest version, dated an hour early.

**Fix.** A version is dated early only as far as its table's last transaction of several tables. The versions before the last few of those are listed too, each for its own stretch of time, and for any earlier
time DuckDB gets an error (`crates/iceberg/src/mirror/twins.rs`). A transaction has one time in all its tables, so DuckDB sees all of it or none. Its load first waits for any undecided part in the table, which could otherwise be dated before DuckDB began and land after the load.
It also [closes the table's log](A6-past-time-changes.md) up to the time of the request, so that a writer whose clock is behind cannot date a later transaction before it.

**Test.** `python/tests/engines/test_iceberg_moments.py`, with DuckDB.

**Cost.** A load by DuckDB of a quiet table makes an empty record, and so takes as long as a commit, and fails while the bucket cannot take writes. A catalog that is denied them serves the load without, [as any reader does](A6-past-time-changes.md). Each load reads the table's head once more, and the commits since its last, up to 10,000. Each new transaction of several tables costs about three puts, for up to 64 of them.
A DuckDB transaction fails at a table that has had more than 8 since it began, where it used to get a wrong answer. If DuckDB's clock is behind, it misses the transactions of that last stretch, whole.

**Tried.** Refusing every load that is newer than DuckDB's moment would fail nearly every query on a busy table, and listing every version of the hour would take a million lists.

## A clock that is ahead

**Showed.** A transaction that was saved within DuckDB's lead was dated before DuckDB began, and it saw half.

**Fix.** That takes a moment which is later than the time up to which the first table's load closed its log. So for all later times a load lists a snapshot that cannot be read, whose name says that the clock is ahead.
The load first waits 100 ms, so that a lead of that much passes, and is right. A table with no commit is given snapshots for this too.

**Test.** `test_duckdb_sees_all_or_none_though_its_clock_is_ahead_of_the_catalog_s`.

**Cost.** Each load by DuckDB takes up to 100 ms more, and nearly always makes an empty record. With a longer lead it can read only named versions, even in a query of one table. So it is with a load that DuckDB has cached.

**Tried.** With no wait, a clock that was 20 ms ahead failed 10 queries of 10.
Entries in `metadata-log` would also show DuckDB's moment, by the one that it fetches. We read its source, and did not build that: it costs a get for each table, a setting turns it off, and a table with no snapshots skips it. The log of snapshots refuses the same moments.
