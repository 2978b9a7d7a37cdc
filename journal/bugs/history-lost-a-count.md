# History lost the count of a large delete

**Showed.** `rows_deleted` was `None` for a delete, update or merge whose row ids took over 16 KiB, and 0 for an overwrite that replaced whole files.

**Cause.** History read only the log, where a large set is a file's name and a removed file is an id.

**Fix.** History fetches the set, and finds the removed files in the version before (`log/src/read/digests.rs`). That needs no change of format, so it serves old commits too. A checkpoint keeps the count of its own commit's set.

**Test.** `test_history_counts_the_rows_that_a_large_write_took`.

**Cost.** One get for each large set, and one view for each commit that replaced files. The oldest retained version has no count if it replaced files, or if 0.1.0 wrote its checkpoint.
