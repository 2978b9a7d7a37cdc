# `to_duckdb` cut zoned times, and the constants that they were compared with

**Found by** an independent test of the clients, run by a model.

**Showed.** For a zoned column in seconds or milliseconds, `at < '12:00:01.000250'` lost the row at 12:00:01. Two zoned times that differed in their nanoseconds became one.

**Cause.** DuckDB has one zoned type, in microseconds. It cuts a constant to the column's unit before it leaves the filter to pyarrow, and it cuts nanoseconds as it reads them.

**Fix.** DuckDB filters such a column itself, as it did those in nanoseconds. A zoned column in nanoseconds is cast to microseconds on its way, which fails the query if a value would change. To refuse the type would have stopped most tables that pandas made, and to look at every value first would have made the relation eager.

**Test.** `api/test_duckdb_frames.py`.

**Cost.** A filter on a zoned column in seconds or milliseconds skips no files. The refusal is raised as DuckDB's error, since DuckDB is the reader.
