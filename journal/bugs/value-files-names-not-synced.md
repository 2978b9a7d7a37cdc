# A loss of power could leave the store without files that it had synced

**Showed.** All nodes were killed, and whatever they had not synced was removed, names in folders included. No node could open its objects again.

**Cause.** lsm-tree syncs a new value file, but not the folder that names it. ext4 and XFS save the name with the file, though POSIX does not promise that.

**Fix.** We sync that folder after each flush and each move of values, before the log is trimmed. The log's own folder is synced at a start.

**Test.** `test_the_names_of_the_files_that_hold_objects_are_synced`.

**Cost.** One more sync for each flush. The engine lists the file a moment before we can sync its name. On a file system that does forget it, a loss of power in that moment leaves a damaged folder, which is copied afresh.
