# A backup neither refused nor named a dropped table's imported files

**Found by** an independent test of backups, run by a model.

**Showed.** The run succeeded with an empty `outside`, though the table could still be read and brought back.

**Cause.** Both the check and the report looked only at tables with names.

**Fix.** A dropped table counts until its versions expire, and goes by its last name.

**Test.** `test_a_dropped_table_s_files_outside_count_until_it_is_purged` in `python/tests/storage/test_backup_safety.py`.

**Cost.** Such a lake needs `--leave-outside` for one retention after the drop.
