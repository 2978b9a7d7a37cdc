# `--output x.parquet` wrote times in seconds as bare integers

**Found by** an independent test of moving in, run by a model.

**Showed.** DuckDB and pyarrow read 1799137800.

**Cause.** Parquet has no seconds, and Arrow's writer then gives the column no logical type. It does the same with 64-bit dates.

**Fix.** They are written as milliseconds and as 32-bit dates, at any depth.

**Test.** `test_seconds_are_exported_as_times_at_any_depth`.
