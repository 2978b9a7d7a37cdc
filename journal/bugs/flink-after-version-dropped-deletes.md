# `scan.after-version` dropped deletes

**Found by** an independent test of the connectors, run by a model.

**Showed.** A copy that followed its source after a version kept deleted rows, if the query had a filter or the copy a `NOT NULL` column.

**Cause.** The source declared a stream of upserts. Flink takes such a stream to begin from nothing, and drops the delete of a key that it has not seen.

**Fix.** On a table with a key the hint implies `scan.old-rows`. A lake's sink refuses a plan that would still drop those deletes ahead of it.

**Test.** `UpdatesTest.olderRowsAreDeletedAfterTheVersionGiven`.

**Cost.** The search for old rows. The plan differs, so an older savepoint of such a job is restored without the hint.
