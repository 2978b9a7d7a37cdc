# A sweep deleted a file that an engine had committed

**Showed.** One misdated reply let a late commit past the fence, and the next full sweep deleted its file.

**Cause.** The commit dated the file by a get, and the sweep by a listing.

**Fix.** Now [the catalog commits copies](D3-engine-deletes-its-files.md), whose names carry their dates. No version needs anything in `foreign/`.

**Test.** `test_the_rows_are_kept_once_in_files_of_the_tables_own`, `test_a_write_needs_nothing_of_the_cache`.

**Cost.** That of the copy.
