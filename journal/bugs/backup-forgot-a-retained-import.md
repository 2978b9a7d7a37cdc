# A later backup forgets imported files that only a retained version holds

**Found by** an independent test of backups, run by a model.

**Showed.** After an import, a restore to before it and a checkpoint, one backup with `leave_outside` named the table. Later ones named none and were not refused, though the version with the import still needed its file.

**Cause.** A copier that starts goes by the newest checkpoint that the backup has, and a restore empties its record of imports.

**Open.** No fix was tried. It takes a record in the backup, or a search of every table's retained log at each start.

**Test.** `test_a_later_backup_names_an_import_that_only_a_retained_version_holds` is expected to fail.
