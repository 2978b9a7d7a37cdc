# PyIceberg reads a null list of structs as an empty list

**Open.** For what PyIceberg reads, and for rows that a job gives it to write. Its deletes and upserts no longer change the rows that they only copy.

**Showed.** In PyIceberg 0.12 a column of `[{"n": 1}]` and null came back as `[{"n": 1}]` and `[]`, and a delete of another row stored that. DuckDB read the same file rightly. A map of structs fares the same.

**Cause.** PyIceberg builds each such list again from its offsets, which have no nulls.

**Fix.** The catalog refuses a copy-on-write whose new rows have such a list or map empty and never null, where the rows that it replaces had a null (`crates/iceberg/src/write/nulls.rs`). Spark's are not looked at.

**Test.** `test_a_rewrite_by_pyiceberg_does_not_store_a_null_as_empty`. `test_pyiceberg_reads_a_null_list_of_structs` is expected to fail.

**Cost.** Such a rewrite reads those columns of its new rows again, and of the old ones if it has an empty list. It is also refused if it deletes all the nulls and keeps a list that was empty.

**No fix is possible** for the rest. The list is built again whatever the file or the metadata is like, after the last step that either can steer. In PyIceberg's own SQLite catalog, with no part of Ledgerline involved,
a file that pyarrow had written with the null was read as `[]`, and an append of the null wrote a file with `[]`. So the catalog is sent the same file for a null as for an empty list. To refuse PyIceberg every table with such a column would end reads that are right.
