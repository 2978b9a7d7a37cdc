# A backup passed over imported files that only a pin held

**Found by** an independent test of backups, run by a model.

**Showed.** After an import, a pin, a restore to before the import and a vacuum, `backup` succeeded and named no outside files. The pin's rows were not in it.

**Cause.** The copier went by the newest checkpoint's record of imports, which a restore empties.

**Fix.** It reads that record in each pin too.

**Test.** `test_a_backup_is_refused_if_a_pin_holds_an_import_that_a_restore_undid`.

**Cost.** A copier reads each pin's snapshot once more.
