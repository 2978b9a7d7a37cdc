# Engines were shown another version's files, in a backup whose cache was ahead of its log

**Showed.** A lake was restored in place from a backup that had the catalog's cache of a version but not its commit. Once another commit took that number, engines read the lost one.

**Cause.** The cache was matched with the log by version alone, and a file's copy by its id alone.

**Fix.** A cached version must also have its commit's time, and a copy's name has a hash of its file's path.

**Test.** `test_a_backup_s_cache_that_is_ahead_of_its_log_is_not_served` in `python/tests/test_iceberg_forms.py`.

**Cost.** None.
