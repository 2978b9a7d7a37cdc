# A purge of an export deleted the lake's own files

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** An export was registered in PyIceberg, as the manual advises, and later removed with `purge_table`. The live table was then corrupt. An adopted table lost its source's files.

**Cause.** An export named the lake's files in place. Its only guard was `gc.enabled=false`, which PyIceberg never reads.

**Fix.** An export copies its data files into its own folder, and checks each on the way. `--in-place` is the user's word for the old form, which moving a large lake for good still needs.

No form in place is safe. A purge deletes whatever path it can read, so no spelling of a path helps. From reading PyIceberg, an extra snapshot whose list of manifests is missing would make its purge fail before the first delete. But the first expiry takes that snapshot away, and it would break every tool that reads all snapshots.

**Test.** `test_a_purge_in_another_catalog_takes_only_the_export`, for carried, own and adopted files, and `test_a_damaged_file_is_not_copied`.

**Cost.** By default an export reads and writes all its tables' bytes through the one command, and takes that much room. A file must fit in its memory.
