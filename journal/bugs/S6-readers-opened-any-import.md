# By default any reader opened whatever address a writer had "imported", local paths too

**Open.** Only within the lake's own bucket, where a reader with more rights than the writers must still set `allow_imports`: `test_a_writer_cannot_make_a_reader_open_the_rest_of_its_bucket` is expected to fail.

**Showed.** A writer of a lake in a bucket imported a local path. A job on another machine then opened its own file of that name, and by compacting or copying put its rows in the lake.

**Cause.** Only servers had a default other than "anywhere".

**Fix.** By default a reader opens only what is within the writers' reach (`crates/ledgerline/src/import/reach.rs`): the lake's own bucket, or for a lake in a folder the files that its writers could read themselves. A handle also opens the places that it was asked to import.

**Test.** `python/tests/test_import_reach.py`.

**Cost.** Readers of files in another bucket, or of local files in a lake that lies in a bucket, must now name them with `allow_imports`. The error says so. Rights within one bucket, and access lists of files, are not known to a reader.
