# An export is a mirror that a pin keeps

**Problem.** There was no way to leave. The catalog's metadata could be registered elsewhere, but it lies in a cache that goes after two days, lists snapshots that cannot be read, and sends a writer's files into `foreign/`, which cleanup sweeps.

## Where it lies

The metadata is not all that must last. Small files lie within segments, so an export bundles their rows, and its manifests hold bounds. Those are values, and erasure must reach them once the pin has gone.

| Option | Verdict |
|---|---|
| A place that the user names | Not built. Nothing would delete the values when the pin ends, and the export would go on looking whole while vacuums took its data files |
| The same, with a copy of every data file | Not built. It needs no pin, but `CREATE TABLE AS` in any engine does it already, and it cannot be done to petabytes |
| `foreign/metadata/`, under the table's own location | Not built. There could be one export of a table, and the sweep of uploads would need an exception |
| **A folder of the table's cache, named for the pin's id** | Chosen |

The folder sorts before every day's, so the listing that cleanup makes already finds it. A table with no export pays no request, and one with an export pays one look at its head. No record or feature is new: the log knows only the pin.
Cleanup reads the head after its listing, since an export is written after its pin. An exporter that is paused past the pin's end may put files late. The next vacuum takes those, and the exporter fails, as it looks at the pin again at its end.

It is built as the catalog builds a past version, and not as a brief answer, whose buckets of nulls PyIceberg miscounts.

The exporter goes by its pin's id. It first went by the name, so one that woke after its pin's end, and failed, released the next export of that name.

A name that is taken is refused. To export the old pin in silence would give old rows to someone who asked for today's.

## What it takes

These are three runs of the command each, in a debug build, on one node of our store with the `s3` latencies. The machine's load was 110 to 130 on 32 cores, so trust the requests more than the times. DuckDB's counts and sums of the large exports were right.

| Table | Seconds | Of the processor | Puts | Gets | It wrote |
|---|--:|--:|--:|--:|---|
| 1,000 rows in one small file | 1.3-1.5 | 0.1 | 14-17 | 71-77 | 4 objects, 6 kB |
| A million rows in 5,000 files | 1.9-2.1 | 0.4 | 19-21 | 82-88 | 8 objects, 197 kB |
| The same with a key deleted in every file, and not yet resolved | 8-21 | 11-12 | about 5,270 | about 5,180 | 5,013 objects, 7 MB |

So files cost little, but each that has a dead row takes a put. No run took over 240 MB of memory.

In [a release build](runs/release-0.4.0.md#python-java-and-the-peers), `bench/views.py` gave these seconds for the command, which is the only way to export. PyIceberg's plans had the right count of rows.

| Median / worst | As loaded | With a key deleted in every file |
|---|---|---|
| 200 rows in one file, five times | 1.0 / 1.2 | 1.2 / 1.4 |
| A million rows in 5,000 files, three times | 1.4 / 1.6 | 5.4 / 5.5 |

## Where it meets other features

The tests are in `python/tests/engines/test_export.py`.

| | |
|---|---|
| Changes of columns, keys, carried files, compaction, restores | Each of eleven exports is read after all the later changes, by DuckDB and PyIceberg. ClickHouse reads each too |
| Transactions | Its tables are those of one pin, and are whole beside a stream of transactions |
| Vacuum, erasure, pins | It outlasts its versions and the day's cache, and a vacuum takes only the exports whose pins have ended |
| Drop and undrop, replaces, views | It outlasts its table's drop or replacement, as its pin does. Views are pinned and not exported |
| Backup and repair | A backup has the pin and not the export, whose files name the original. `--pinned` makes one there. Only [a review](reviews/export-and-check-bucket.md) ran that, and nothing ran a repair |
| Adopted files | They are named in place, or by the catalog's copies, which a pin keeps. Their seals are checked once, as it is made |
| Subscribers, the connectors | They do not read the cache |
| Read-only callers | They can read an export, and cannot make one |
| No relay | The tests have none |

The model has no new rule for it. It already shows that a pin in force keeps its files.
