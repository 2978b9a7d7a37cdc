# Reads from a bucket

We matched DataFusion on local files, but on the `s3` profile TPC-H at scale 1 took 11.0 s, and 10.8 s when repeated, where DuckLake took 4.6 and 2.2.
Each pass fetched 1,850 MB from a lake of 357 MB: nothing was kept, and a filter ran only after every column had come.

## The cache

| Option | Verdict |
|---|---|
| foyer, in memory and on disk | Not built. Its disk tier is a device that one cache manages, and analysts run many short processes that would want one folder |
| Blocks of a fixed size, under the bucket's interface | Not built. A block cannot be checked before it is kept, as checksums are of chunks and pages |
| **Footers, chunks and pages in `quick_cache`, and a file for each on disk** | Chosen. The folder needs no index, lock or shutdown, and the store's own dependencies had the library already |

Its default features changed those of `ahash`, and so had all of Arrow and DataFusion compiled again. They are off.

An entry is named by the table's random id, the file's id, its place and its length, so a lake that is deleted and made anew at one address cannot meet its old entries.
Transactions and upkeep do not use the cache: a merge would fill it with files that it is about to replace.

A held snapshot used to learn of its expiry from a missing file, which a cache hides. Raising an error whenever the log says "expired" would have broken readers whose files are all still there.
So a view that is over a second old asks the log, and if it has expired reads without the cache, just as before.

## Filter columns first

Our reader now drives the `parquet` crate's push decoder, which says which chunks or pages it needs, applies a row filter, and keeps the filter's decoded columns. That replaced our own chunk reader.
DataFusion's Parquet source would still not match columns by field id, check our checksums, or count row ids.

An exact filter in the decoder would have to run after dead and superseded rows are gone, or it could fail on a row that is not there, and that means hashing every key first.
So the decoder's filter is only advice, which we call a sieve: whoever set a condition tests the rows again. It can then keep a batch on an error, and give up a condition that keeps most rows.
The dynamic filters of joins and top-k are advice by nature, and take the same path.

I expected one matching row to cost a small part of its file. In a test it costs 4.6 MB of 12.2, as it needs a page and a dictionary of up to 1 MB for each column.
Tables with a key index have shorter ones. Giving all tables their dictionaries of 256 KiB for numbers gained nothing on TPC-H (`short` below), so that was left.

## Threads

Small steps were decoded on the thread that had fetched them, and a delta-encoded key is small in bytes however many rows it has. Now every step of a read leaves the network's threads.
A transaction that reads and upserts 1,000 of 10 million integer keys, in a folder on a busy machine, seven runs each:

| | Whole call, ms | Processor time of the two network threads, ms |
|---|---|---|
| Before (`9bf93ca`) | 334 to 791, median 705 | 615 to 1,534 |
| After | 152 to 227, median 181 | 15 to 20 |

SQL had the opposite fault: its requests ran on the threads that decode. Python's lakes now send them from the network's.

A writer that has appended 101 times holds 90 to 91 MB, and held 88. The 2 MB are there once the package is imported and a lake opened, and other changes lie between the two builds.

## TPC-H

`bench/peers/analysts.py` on a quiet machine of 32 cores, with five store nodes on the `s3` profile and no relay. DuckLake has Postgres on loopback. Every answer was right.
Commit `2a1e367` has a switch for each part, and `bench/peers/trials.py`.

| Scale 1 | First pass, s | MB | Repeated, s | MB |
|---|---|---|---|---|
| Ledgerline | 5.01 | 237 | 2.99 | 0.0 |
| with `short` dictionaries | 5.20 | 223 | 3.11 | 0.0 |
| DuckLake | 5.28 | 209 | 2.52 | 0.0 |

Each query first reads its tables' heads, which took about 60 ms (on a busy machine), or 1.4 s of a pass. No cache may spare that.
DuckDB's progress bar overwrote the output of the other trials, and of all but one at scale 10: with `short` dictionaries we took 12.13 s and 2,475 MB, and then 8.03 s and 5.5 MB.

A second run, of `6266c23` with the switches at their defaults, had time for little more than this:

| Scale 10 | First pass, s | Repeated, s | Its processor time, s | Its MB |
|---|---|---|---|---|
| Ledgerline | 12.56, 13.36 | 8.35, 9.09 | 135, 145 | 12.7, 48.3 |
| DuckLake | 14.67 | 5.40 | 96 | 0.0 |

The repeated pass misses its aim of 1.5 times, and mostly by processor time. What each part of the sieve gains is not measured, and its limits of an eighth and a half are guesses.
