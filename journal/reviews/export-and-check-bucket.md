# Exports, and the check of a bucket

A hunt in [`export`](../export.md) and [`check-bucket`](../checking-a-bucket.md), by somebody who wrote neither. It ran a debug build of `6ff0fd2e` with the fixes below, on a busy machine.

Programs ran for 30 minutes, which the two commands shared with each other and with [another hunt](sharded-resolves.md). So neither had half an hour of undivided attention.

## Found

The first four came from reading. The first three have tests, which fail on a build without the fixes.

- An exporter that was paused past its pin's end released the next export of that name, whose files a vacuum would then take. Fixed.
- `check-bucket` passed a store whose gets were stale 2% of the time, in three runs of three. Fixed.
- It failed a sound store whose failed puts landed 2 s late, in three of three. Fixed.
- It did not say so if a put was still unanswered when it had deleted the rest. Fixed, with no test.
- **Lost rows, by Spark:** once an export is registered in another catalog, `DELETE ... WHERE g <> 5` [takes the rows with a null](../bugs/spark-deletes-nulls.md). Spark did the same on three tables of its own. To hide the export's statistics would slow every reader, and protect no file that Spark writes later. Open.
- ClickHouse reads a null list, map or struct as an empty one. The manual now says so.

## Held

| Check | Against | Size |
|---|---|---|
| Exports beside upserts, deletes, overwrites, transactions, restores, replaces, a view, undrop, backups and vacuums, with a retention of 2 or 4 s. Exporters were killed, or frozen past their pins' ends | A model of each version, read by DuckDB, PyIceberg and ClickHouse with seven filters, also after the table's drop, and in a backup | 5 runs; 164 exports; 36 kills; 58 freezes; 487 reads. None gave wrong rows, even after its pin |
| 29 types, in few and many carried files, own files, partitions, buckets and keys. Six more were refused by name, and left no pin | The lake's own scans, in those three engines | 159 tables; 1,248 reads. Only nested values differed, or were refused in a filter |
| Spark, after `register_table` in a Hadoop catalog: each type, then inserts, updates, deletes and rewrites. It refused to expire or purge | The same statements in the lake, and the export read again | 100 reads; 6 tables that it changed. It has no type for `time` |
| A maintainer alone, after a pin lapses or is released, on a table that is idle, changed or dropped | The export's files | All had gone within a minute of the pin's end |
| `check-bucket` through a gateway that serves stale or damaged gets, loses puts, lets racers win, or refuses lists or writes. Also through one that is sound, but fails, hangs up, throttles or is late | Its verdict, the requests that it made, and what it left | 17 stores. Outside its prefix it sent only gets. The keys in its bulk deletes were not looked at |

At its defaults for 15 s, on our store with the `s3` profile, `check-bucket` passed, saved all 4,500 commits and left nothing. It took 62 s. Its median wait was 488 ms and its p99 1.8 s, which tell of a debug build at a load of 118, and not of the store.

**Not tried:** Trino, DuckDB 2, an export of adopted files or across a repair, and `check-bucket` on Azurite or Ceph.

## Changes to tests

| Commit | |
|---|---|
| Refuse Spark's removal of a file whose nulls it was shown | As strict. Every assertion stays, with three more refusals and a merge. Spark's last delete and update now run with the property emptied, since with it they are refused |
| Give back to the tests of open parts what they had lost | Stricter than before it, but short of what was lost. The next commit cut `open-brief` to two parts without a word, and `open-bystander` is not among the short searches. [That list](loosened-tests.md) now says so |
| Add check-bucket, in its move of the contract | As strict. With no patience each request and listing is tried once, and all seven clauses must hold |

This hunt changed two tests itself. The contract's first clause has 320 keys where it had two, and lists two of them as before. The store that fails now and then fails each of those once by its number, as their names are now random.
