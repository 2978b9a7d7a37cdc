# A backup reported success without imported and adopted rows

**Found by** a review of the known limits, by a model.

**How it showed.** A file was imported, the lake was backed up, and the file was deleted. The backup had reported success, and its table could not be read.

**Cause.** Files outside the lake were only named in the report.

**Fix.** No round is saved while a pin or a retained version needs such a file, unless the caller says to leave them.

**Test.** `test_files_outside_are_refused_only_while_a_version_needs_them` in `python/tests/storage/test_backup_safety.py`.

**Cost.** Such lakes need `--leave-outside`. Without it, each run reads the manifests of the tables that have ever had such a file.
