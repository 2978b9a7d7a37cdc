# PyIceberg's listings of what all snapshots hold raise

**Cannot be fixed here.** The documents do not offer them. `test_pyiceberg_lists_what_all_snapshots_hold` is expected to fail.

**Showed.** A `FileNotFoundError` that names `put-the-time-in-the-name`, from `inspect.all_files()`, `all_data_files()`, `all_delete_files()` and `all_manifests()`, on any table with a commit. The other listings work.

**Cause.** They open every snapshot. One is a signpost that cannot be read, so that a query at an earlier time fails and gives no wrong version.

**Not fixed.** The snapshots are only the versions that somebody loaded lately. A listing that passed would lack files which the table retains, and a job that looks for orphans by it would delete those.
