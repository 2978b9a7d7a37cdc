# DuckDB says that a table does not exist, if asked for a recent time

DuckDB 1.5 then read any Python frame of that name. It now [gets an error, and DuckDB 2.0 is told what to do](../duckdb-2-and-clickhouse.md#time-travel-that-gave-todays-rows).

**Showed.** `AT (TIMESTAMP => ...)` with a time in the hour before the last commit. For an older time the error says to put the time in the name, which works for both.

**Cause.** For that hour the log names a [twin](A5-duckdb-saw-half-a-transaction.md) of a newer version, so that a transaction which began then can read. The twin's own date is in the far future. A query that names a time refuses it, in DuckDB's words for a table that came later.

**DuckDB 1.5 cannot be given the rows,** short of a wrong answer or a worse refusal. The load does not say whether a query names a time, and both kinds look in one log. A twin with an earlier date gives the wrong rows, and with no twin a query fails whenever a commit comes between its beginning and its load.
