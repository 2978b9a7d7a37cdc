# Format version 3, partitions and time travel for engines

[docs/engines.md](../docs/engines.md) says what it does. The options that lost were ruled out by reading the engines' source, and were not built. The counts are from tests, and nothing here was timed.

## Version 3 makes loads cheap and merges fragile

Under changes by key, nearly every file loses a row between two loads, and version 2 wants a delete file for each: 405 puts for 400 files. With deletion vectors in one object it is 6, for 40 files and for 400.
A manifest covers up to 1,024 files and has its own object, so each further 1,024 cost two more.

The plan was to serve version 3 to every engine that takes it. But there a writer must replace a file's old vector, and Spark and Trino fail an `UPDATE` or a `MERGE` if that vector is no longer in the newest snapshot.
Beside 300 commits a second it never is. That check reads the current manifests, so it cannot be [hidden](engine-deletes.md) as the others were.

| Option | Trouble |
|---|---|
| Go on listing old vectors, against a data file that does not exist | Every load would add an entry for nearly every file, for as long as a merge may run |
| In version 2, one delete file for many data files | Java's client then opens it for every data file of the partition, and a partitioned table needs one for each partition |
| Choose by the client's version | The analyst and the merge use the same client |
| **The table has a version, and a header overrides it** | Two caches for a table that is loaded both ways |

Finding a dead row's position in a compacted file read that file's ids again on every load. The server now remembers the ids, their order and its last answer, and ranks only the rows that have died since.

## Partitions

[The first design](iceberg.md#small-things) hid them, because imported files and engines' own had no partition value. Engines' files have one now, from their manifests, and the rest go under a second spec with no fields.
Checking an engine's value would mean reading the column for a bucket, so it is trusted. A test has DuckDB and the native writer partition the same rows, by eight types and five transforms, and compares the values.

The spec's id is made from the revision of the last replace. Otherwise a writer that had missed one would have its old values taken for the new fields'.
A dynamic overwrite is the first overwrite whose range the request tells.

## Time travel

A snapshot needs its manifests in the bucket before anybody asks for it. For a short history that is cheap: a load steps through every version, each a span of one commit, and all the puts go at once.
The limit of 32 is a guess. Pins cost more, as each needs a whole set of manifests every day, and a plain load pays. So only eight are shown that are not snapshots anyway.

## Upserts in a stream

An upsert that replaced nothing only added rows, so a stream might expect them. Telling takes a lookup of every key of every commit since the last load, on top of the one that the load makes, and an analyst would wait for it.
Comparing the counts of rows at both ends is free, but would give an upsert's rows or not according to when somebody had loaded the table. And a commit with one insert and one update would still be left out.
So the rule stays Iceberg's, and a table can choose to have all upserted rows count.
