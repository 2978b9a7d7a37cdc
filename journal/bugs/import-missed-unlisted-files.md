# An import missed the files that a lagging listing hid

**Showed.** A folder that was imported just after its upload gave only its older files, with no error.

**Cause.** Import listed the folder at once.

**Fix.** It writes an empty marker, and lists the folder once a listing shows that marker and a quarter of the lag has passed again (`import/lag.rs`). The marker goes in the lake's own folder if the files are in the same store, and beside them if not.
If it cannot be written, or is not shown within the timeout, the import is refused. A list of files needs no listing.

**Test.** `python/tests/storage/test_lagging_imports.py`.

**Cost.** A put, a list, a delete and a second listing of the folder, and the wait. A store whose lag differs widely from key to key can still hide a file, and only a list of files is sure there.
