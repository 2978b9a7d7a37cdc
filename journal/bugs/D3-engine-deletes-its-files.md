# DuckDB deleted files that were committed

**Showed.** After a 5xx or a lost reply, DuckDB deletes the files of its insert. If the commit was saved, every scan then failed.

**Cause.** The log listed files that their engine still took for its own.

**Fix.** No engine's file is committed. The catalog reads the rows with the reader of a scan, writes them with the writer of an append, commits those files, and then deletes the uploads.
The uploads are `spent`, so none is copied in twice. The snapshot's id is now all that tells a repeat, so the fence refuses an idempotency key before the log forgets it.
A column with no field id of the table is refused, since no reader would find it. The format still reads the foreign files of older lakes.

**Test.** `test_iceberg_files.py`, and `a_key_is_refused_by_the_fence_before_it_is_forgotten`.

**Cost.** Every row that an engine writes is downloaded, encoded and uploaded once more by the catalog, while the engine waits. A large job needs a long timeout. A debug build on a busy machine took 1.4 to 2 s to commit two million rows of three columns; an optimised one was not timed. In return the files have checksums and are split by partition.

**Tried.** Copying bytes would be cheaper, but a file would have to fit in memory, and its rows would still have to be decoded to check them.
