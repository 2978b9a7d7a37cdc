# Engines were shown files whose stored type was not their column's

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** Rust's Parquet writer stores `timestamp[s]` as a bare integer. Once such a file was imported, Spark read its seconds as microseconds, and an `UPDATE` of another column saved 1970 for 2027. DuckDB shifted adopted times that were not marked as UTC, and escaped text that was not marked as text.

**Cause.** The check of a file's form listed the types that were known to go wrong, and passed all others. It also went only by Arrow's note in the footer, which most engines do not read.

**Fix.** `fits` in `data/src/portable.rs` lists the stored types that Iceberg specifies for each type of column, and any other gets a copy. Both Parquet's own types and Arrow's note must pass.

**Test.** `engines/test_iceberg_stored_types.py`.

**Cost.** The first load copies each such file. Metadata that an earlier release has cached or exported still names the original.
