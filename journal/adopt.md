# Adopting Delta, Iceberg and Hive tables in place

`import` took loose Parquet files, read each through, and refused anything that was a table. So a lake could be moved in only by rewriting it. `1e6a1d0` had a first `adopt`, whose files had no seal: after an overwrite, an old version gave the new rows.

## Reading their metadata

`iceberg` 0.11 brings a second Arrow, and `delta_kernel`'s engine does its own I/O, past our retries and `allow_imports`. Only the current state is needed, which is a small part of either specification. So the readers are our own,
over `serde_json`, `apache-avro` and `parquet`, in a crate that the core and the JVM do not link. The tests compare with deltalake, PyIceberg and Spark on tables that they wrote.

## How much of a file to read

| Option | |
|---|---|
| Nothing but a sample of 256 footers, as in `1e6a1d0` | 12 to 24 s for 100,000 files in a debug build. A changed file goes unnoticed, and Delta's statistics need mending, as they cut times and text and count no NaNs |
| All of it, as an import does | The time follows the bytes |
| **The last 128 KiB, with the store's date** | One request a file gives a seal, sound bounds and a check of every file's types. No reader of either format's statistics is needed |

The price is that a new date cannot be cleared by reading the file, so a file that was only touched counts as changed. A catch-up also reads every end again, which is how it finds overwritten files.
And the cache keeps no such file of over 128 KiB, since it keeps only what has passed a checksum.

That alone let [damage give wrong rows](bugs/damage-to-an-adopted-file.md), so new files are now also read through. A maintainer could have sealed them later instead, but that needs a new kind of commit, and leaves them unchecked until it runs.
The times below are of the ends alone, as with `LEDGERLINE_ADOPT_ENDS_ONLY=1`. Reading through has not been timed.

## Finding the columns

- **Partition values** are in the file's seal. `1e6a1d0` took them from its bounds, but those may be cut, left out or not decoded, and cannot hold a NaN.
- **Renamed columns** go by a list in the definition. `former_names` fails for Delta's physical names once a dropped name is used again.
- **Field ids** are the source's where they can be, so that engines read Iceberg's files in place. `1e6a1d0` began our own at 32,768, to leave the source room. But R15 needs ids to rise: an upsert by a writer with an older definition would have emptied a column that a catch-up had added under a lower id.

## Writes in the lake

Merging them with the source's changes would need a map from compacted rows back to the source's files. So a catch-up is refused once the table has been changed here.
We first kept only background compaction off adopted files. `maintain --once` compacts at normal effort, and ended a table's catching up. The rule now covers every automatic compaction.

## Time

`bench/adopt.py` in an optimised build, with files of ten columns in 1,000 partitions. Each cell has the best and the worst call in seconds, first calls and catch-ups together.

| Files | Where | Calls a cell | Delta | Iceberg | Hive | Processor time |
|---|---|--:|--:|--:|--:|--:|
| 10,000 of 4 kB | The `s3` profile | 6 | 3.9 to 4.7 | 3.9 to 4.2 | 5.2 to 6.1 | 2.9 to 3.8 |
| 100,000 of 4 kB | The same, at a load of about 200 on 32 cores | 3 or 4 | 81 to 125 | 38 to 182 | 109 to 235 | 33 to 40 |
| 10,000 of 190 kB | Hard links in a folder | 4 | 1.7 to 1.9 | 1.4 to 1.6 | 1.5 to 1.9 | 4.5 to 10.8 |
| 10,000 of 19 MB | The same | 4 | 1.5 to 2.1 | 1.6 to 1.9 | 1.6 to 2.6 | 5.0 to 13.3 |

A hundred times the bytes cost about a tenth more time, and ten times the files cost ten times the processor time. The second row shared its processors with other work, and was not timed on a quiet machine.
The others ran ahead of that work. The store's listings did not lag, as deltalake cannot create a table otherwise. 256 ends are read at once, in order, so a slow reply holds up the window.
