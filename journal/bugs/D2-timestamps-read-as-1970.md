# Spark read timestamps in seconds or milliseconds as 1970

**Showed.** A delete of old rows by Spark took the new ones too.

**Cause.** The catalog called the column a timestamp, which in Iceberg is microseconds, and the files held milliseconds. Spark does not look at a file's unit.

**Fix.** Own files store such columns as microseconds. For any other file, a load reads the footer, and shows engines a copy if a column is not in a form that Iceberg specifies (`crates/data/src/portable.rs`, `crates/iceberg/src/mirror/copies.rs`). The list is of forms that are allowed, so one that nobody thought of is copied.

**Test.** `python/tests/test_iceberg_forms.py`, with Spark, DuckDB and PyIceberg.

**Cost.** Format: the stored unit, so a timestamp beyond about 292,000 years is now refused in seconds and milliseconds too. Older files are still read. A load reads one footer for each earlier revision among its new files. A copy takes as much room as its file, and the first load waits for it.

**Tried.** Copies in the day's cache would have been made anew each day, and would have changed a file's path under a running rewrite. So they last as long as their files.
