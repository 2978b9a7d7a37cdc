# A DuckDB whose clock was behind missed transactions

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** A new process whose clock was a minute behind did not see a transaction that was acknowledged before it started.

**Cause.** DuckDB reads as of the moment at which it began, by its own clock. The catalog listed the versions from before each transaction for an hour back, since a transaction of DuckDB's may be that old.

**Fix.** DuckDB is given a prefix for its paths, with an id and the time at which it connected. It is always shown the transactions from before then. An older version is listed only for the 4 s before this load, or before its last load of a table that shares transactions with this one. For other moments it gets an error that names its clock.

**Test.** `test_a_new_duckdb_whose_clock_is_behind_sees_every_transaction`, `test_a_duckdb_whose_clock_is_behind_does_not_miss_a_later_one` and `test_a_long_duckdb_transaction_is_not_taken_for_a_slow_clock`.

**Cost.** Four gets and two puts for each load, beside its wait of 100 ms. A transaction that waits over 4 s before its first such table is refused, if that has had a transaction since.

**Left.** A lag that falls within those seconds looks like a slow start, and DuckDB sends nothing that tells its time. `test_a_duckdb_whose_clock_is_a_little_behind_misses_no_transaction` names the wrong rows.
