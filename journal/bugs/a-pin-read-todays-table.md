# A query of a pin read today's table through VERSION AS OF

**Found by** an independent test of the core, run by a model.

**Showed.** A pinned view of `rates VERSION AS OF 1` gave other rows once another table had that name.

**Cause.** A name that the snapshot lacked as a table was looked up in the lake as it is now.

**Fix.** A snapshot refuses such a name.

**Test.** `test_a_snapshot_reads_no_version_of_a_table_that_it_lacks`.

**Cost.** A snapshot must include each table whose old versions its queries read.
