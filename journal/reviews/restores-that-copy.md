# Restores that copy

Of `a7e367e` and `2d726f9`, by someone who wrote neither.

| Attacked | Result |
|---|---|
| Writes that are saved while a restore copies | **[It undid them all](../bugs/restore-undid-racing-writes.md),** and `conflicts.md` had been changed to allow that. Fixed. The rows below are of the fixed code |
| A stream's batch that races a restore, sent again through PyIceberg | **[It was saved twice](../bugs/batch-that-outlived-a-restore.md),** which is older than these commits. Fixed |
| 35 random histories of six restores each, with and without keys and partitions, and with columns added, dropped and renamed. Appends, compactions, deletes and new columns came while a copy was held up | The rows, the count, the changes and `verify` were right, and PyIceberg, Polars and DuckDB agreed. One run counted an append that was not yet sent: a fault of the script |
| Two million rows under three streams and a maintainer, restored directly and through a relay | All six restores were saved, five of them past a compaction. Each racing append was kept once. `get` and later upserts were right |
| Imported files with nested, widened and reused columns; `since` and a transaction across a copy; Spark's read, delete and update afterwards | All held |
| Five kills during a copy; vacuums beside it with a short grace, a short retention, or a pin that is released | A killed restore changed nothing. The others were saved whole, or refused as expired |
| Memory, on copies of 83, 331 and 664 MB | 0.5, 1.0 and 1.1 GB. A full compaction of the last took 1.4 GB |

No document still says that a restore copies nothing. The simulation and the model draw no restore that copies: only the tests of tables do.

**The changed tests** are as strict as they were.
`test_a_restore_undoes_no_erasure_though_no_maintainer_runs` only lost its mark. It would have passed had the restore lost every row, and now checks them.
`a_restore_neither_undoes_nor_delays_the_erasure_of_a_row_that_stays_deleted` allows less time than the test that it replaced, has no maintainer's help, and adds a pin and an overwrite.
`a_pinned_version_can_be_restored_after_its_history_is_gone` needs its second file: without it nothing would be revived, and so cleanup would have nothing to spare.
`random_operations_match_the_model` only gained demands.

## The fixes above

Of `1f42ddf`, by someone who did not write it.

| Attacked | Result |
|---|---|
| A batch that is saved again, racing a second restore | **[It was doubled](../bugs/replayed-batch-raced-a-restore.md),** in either order. Older than that commit. Fixed |
| A restore in the middle of a replay | **[The batches before it were refused for good](../bugs/restore-during-a-replay.md).** Older too. Fixed |
| A name that is reused during a copy; a named writer's repeat | **[Both were refused](../bugs/copying-restore-refused.md),** by that commit. Fixed |
| 300 restores of keyed tables with unresolved changes, some partitioned, serializable or large enough for a key index. Appends, compactions, vacuums and changes of rows came while a put was held | 228 were saved, 162 of them past other commits. Rows, count, `get`, the changes and `verify` were right. Each refusal but those of serializable tables was checked to have a change of rows behind it |
| 60 random histories of a stream's batches, replays, compactions and racing restores | After the fixes, no batch was there twice, and a replay left each once |
| A racing import, whose files the restore might forget | By reading: it has `keys`, so it refuses the restore |

A first form of the script also acted on a handle's background puts, so its writes could come before a restore began. It counted one append as lost and one refusal as needless. Neither came back once each restore had a handle of its own.
Relays were not run again: the restore's own checks are the same by any route.

No rule of the committer changed, so the model and the simulation need nothing. The specification has the new kind of copy, and every mutant applies.

**The changed test was weaker.** A racing restore must now refuse this one, so that had to go. But it was also what made the log refuse a copy with an old revision, and nothing took its place.
The test now reuses a column's name instead, and failed at that commit.
