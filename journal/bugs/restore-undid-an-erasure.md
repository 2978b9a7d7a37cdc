# A restore undid the erasure of a row that it left deleted

**Open.** Where no maintainer compacts the table, and for a pin that is made before it does.

**Showed.** A row was deleted, and dropped by `compact(effort="full")`. A restore to a version between the two left it deleted, but its file was live again, and the value stayed in the bucket for good.
`SECURITY.md` had excepted only the rows that a restore brings back.

**Cause.** A restore takes the old version's files as they are, and background compaction waits until a fifth of a file is dead.

**Fix.** A maintainer reads each retained restore once, and rewrites every file that it brought back with a deleted row. The time for erasure then counts from the restore.

**Test.** `a_maintainer_erases_again_a_deleted_row_whose_file_a_restore_brought_back`. `test_a_restore_undoes_no_erasure_though_no_maintainer_runs` is expected to fail.

**Cost.** After a restore of a table with scattered deletes or upserts, a maintainer may rewrite most of it. One that starts reads the retained restores again.

**Left.** `vacuum` alone does not do it, nor a maintainer with `auto-compact` off, nor one that first sees the table when cleanup has passed the restore. Run the full compaction again.

**Weighed, and not built.** Keeping the compacted files is not enough: a row that was deleted after the restore's target may be in no file but the old one. So someone must copy data.
A restore promises to copy none, and a vacuum makes no version. To close it all, a restore must rewrite such files before it commits, and the format must let it add files whose rows keep their ids.
