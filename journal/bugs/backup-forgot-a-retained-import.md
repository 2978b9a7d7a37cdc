# A later backup forgets imported files that only a retained version holds

**Found by** an independent test of backups, run by a model.

**Showed.** After an import, a restore to before it and a checkpoint, one backup with `leave_outside` named the table. Later ones named none and were not refused, though the version with the import still needed its file.

**Cause.** A copier that starts goes by the newest checkpoint that the backup has, and a restore empties its record of imports.

**Fix.** Each round lists the tables whose imports no newest checkpoint tells of, and the next copier goes by that. After a round that has no such list, it searches the backup's retained versions once. A search at every start was rejected, since it would read every table's whole retained log.

An independent test of the fix, run by a model, found two more ways. A first backup that was refused and run again forgot an import that only a checkpoint had told of, so the note of its progress now has that too, and notes without it are not gone by. And damage in an earlier release's backup passed for no imports, so the search then goes by the original. That was checked by a script with the earlier release, and has no test here.

If the original's log was damaged too, the search found nothing, and was not made again. Such a backup now [takes no more rounds](../what-a-backup-knows.md#whose-it-is). Failing the round instead stopped the backup of every other table.

**Cost.** A round is a few bytes longer for each such table. The first run on an earlier release's backup reads the retained logs once more, and not at the pace that was asked for. Such a table stays among those that `leave_outside` names, like any that has had an import, but it is refused only while a version needs the file.

**Test.** `test_a_later_backup_names_an_import_that_only_a_retained_version_holds`, and the one after it.
