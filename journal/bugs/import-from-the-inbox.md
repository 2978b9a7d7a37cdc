# Cleanup overwrote a file that was imported from the lake's inbox

**Showed.** A Parquet file at `lake/inbox/0/5` was imported. A full sweep put an empty post in its place.

**Cause.** Import refused the folders of tables, but not the one other place where cleanup goes by a name as plain as a number.

**Fix.** Such an import is refused.

**Test.** `test_a_file_that_cleanup_would_overwrite_is_not_imported`.

**Cost.** None.
