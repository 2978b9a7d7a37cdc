# A restore undid the erasure of a row that it left deleted

**Showed.** A row was deleted, and dropped by `compact(effort="full")`. A restore to a version between the two left it deleted, but its file was live again, and the value stayed in the bucket for good.
`SECURITY.md` had excepted only the rows that a restore brings back.

**Cause.** A restore took the old version's files as they were, and background compaction waits until a fifth of a file is dead.

**Fix.** A restore revives no file with a dead row that is not dead or superseded in the table now. It copies that file's live rows first, with their ids, and adds the copy in the same commit.
So no version after the erasure names the file, whoever maintains or pins the table. The change feed takes a copy for a revived file. No rule of the committer changed.

**Test.** `a_restore_neither_undoes_nor_delays_the_erasure_of_a_row_that_stays_deleted`, `a_restore_outlasts_the_erasures_and_changes_of_columns_that_come_while_it_copies`, `test_a_restore_undoes_no_erasure_though_no_maintainer_runs`.
`random_operations_match_the_model` now demands of each restore that its rows have the ids that they had, and that its files hold no dead row which the files before it lacked. It passed 1,600 further seeds.

**Cost.** A restore used to copy nothing. One that goes back past a compaction or an overwrite of a table with scattered deletes or upserts may now copy most of it, and must do so within the grace period and its target's retention.
It looks at the table again after copying, since any compaction meanwhile would otherwise refuse it. [That undid other writes](restore-undid-racing-writes.md), and no longer does. History counts the copies' rows as added, as it does a compaction's.
The change feed of an earlier release would show the copied rows as deleted and inserted again.

**Tried.** First a maintainer rewrote such files after the restore. That did nothing without one, with `auto-compact` off, or for a pin that came first, and it is gone.
Keeping the compacted files is not enough: a row that was deleted after the restore's target may be in no file but the old one.
