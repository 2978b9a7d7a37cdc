# By default any reader opened whatever address a writer had "imported", local paths too

**Showed.** A writer of a lake in a bucket imported a local path. A job on another machine then opened its own file of that name, and by compacting or copying put its rows in the lake.

**Cause.** Only servers had a default other than "anywhere".

**Fix.** By default a reader opens only what is within the writers' reach (`crates/ledgerline/src/import/reach.rs`): the lake's own prefix, or for a lake in a folder the files that its writers could read themselves. In the rest of the lake's bucket it opens only a file with a seal. That holds the file's checksum, which a writer who could not read the file would have to guess, at one chance in 2^32. A handle also opens the places that it was asked to import.

**Test.** `python/tests/test_import_reach.py`.

**Cost.** Readers of files in another bucket, or of local files in a lake that lies in a bucket, must now name them with `allow_imports`. The error says so. So must readers of files beside the lake that were imported before there were seals. Access lists of local files are not known to a reader.
