# DuckDB 1.5 read a frame for a past time beside another cursor

**Found by** an earlier review, run by a model.

**Showed.** With four cursors, about half of the queries with `AT (TIMESTAMP => ...)` read a Python frame of the table's name.

**Cause.** The guard refused one question about the namespace, and then stood down for all of the connection's loads.

**Fix.** It refuses once for each load.

**Test.** `test_duckdb_1_reads_no_frame_for_a_time_though_another_cursor_is_refused_first`.

**Cost.** Within 30 seconds of reads in a namespace, `CREATE SCHEMA IF NOT EXISTS` of it is refused once for each, unless a write came between.

**Left.** The guard still stands down after a true miss, after a write, and after 30 seconds.
