# An engine's stream must miss no append

[docs/engines.md](../spec/catalog.md#incremental-and-streaming-reads) says what it does. The options that lost were ruled out by reading Iceberg's
Java client and PyIceberg, and were not built.

## The problem

Each load made one snapshot, of the difference from the load before it. If a compaction or a delete lay between the two, that snapshot was an
`overwrite`. Incremental reads pass over those, so an outside check that appended, compacted and appended again got no rows and no error.

Reading Spark's planner showed three more ways to go wrong. Its place in a stream is a snapshot's id and a count of that snapshot's new files.

- It finds a manifest by counting old and new entries, and a file by counting new ones alone. Our manifests held both.
- Two servers could each make a snapshot of version 10, one after version 5 and one after version 7. The same place then meant different files.
- On a new day, a table that had not changed got a new history of one snapshot, with the same id and every file marked as new.

## The options

| Option | Trouble |
|---|---|
| A snapshot for each version | 300 manifest lists a second on a hot table, which the analyst who loads it would wait for |
| One for each run of like commits | With one commit in twenty a delete, still 30 whole snapshots for each second since the last load |
| Fail whenever anything but appends came between loads | Every table is compacted, so every stream would fail |
| Agree on one chain of snapshots by put-if-absent | A second log. It does not help once the cache is lost |
| **The appends, then the rest, then the version** | Two more puts for a load, a read of the commits, and up to three times the snapshots |

Appends depend on nothing, so they can be shown ahead of the other commits of their span. That state never was a version, so its list names a manifest that
does not exist: a scan of it fails, and a read of what it added never opens that one.

The first plan had two snapshots, with the version as the second. But Spark's place rests on the last `append`, which on a quiet table is forgotten after two days, and the stream would
have died over a weekend. With the version as an empty `append`, a stream that has caught up rests on the current snapshot, whose id says all that it has read.
The other two take their ids from both ends of the span. So no server needs to agree with another: a place means the same files, or is not found.

The same place must also [mean nothing in another table](bugs/stream-in-another-table.md). So the ids have the table's in them, and Spark's empty `append` is now one of its own, just before the version. Its current snapshot is another, just after.

A span of one commit is a span like any other. Giving a short history a snapshot for every version would therefore change no stream's place.

## Where the appends are not known

Files that were appended and compacted between two loads are in no manifest that either load sees, only in the log. Reading a day of a hot table's log to answer a plain
query would be absurd, so a load reads 10,000 commits at most. That number is a guess, and what such a load costs has not been timed.

Past it, and at the start of a history that has been trimmed, stands an `append` whose list does not exist. Iceberg itself lets a new stream start at whichever snapshot is oldest, but there the owner chose
the expiry, and here it is a cache that forgot. The list's name first lay in the bucket, and Spark reported a bare 404. As a local path, it is in the message.
