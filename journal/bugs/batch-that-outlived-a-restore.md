# A stream's batch that outlived a racing restore was saved twice

**Showed.** A Spark stream's batch was saved just ahead of a restore, and survived it as any racing append does. When it was sent again, the catalog saved it again.

**Cause.** The fix of [D32](D32-stream-after-a-restore.md) took every commit between a restore's target and the restore for undone.

**Fix.** An append is undone only if the files of the restore's version lack its first row.

**Test.** `test_a_streams_batch_that_outlived_a_racing_restore_is_not_saved_again`.

**Cost.** A replay of such a batch lists that version's files, and reads the row ids of those that may hold the row.
