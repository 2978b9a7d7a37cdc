# Scale

**This is a record of older builds, and some of its claims no longer hold.** [Performance](../../docs/performance.md) has today's figures.

What a long history, many files, many tables and a giant commit cost. [performance.md](performance.md) has the main job, and the
load at which it breaks. [operations.md](../../docs/sizing.md) sizes a lake of 6 PB from these figures.

Each figure is from one run of the command above it, on the `s3` profile, with a store of 5 nodes on the same 32-core machine. **Quiet** means
that the machine ran only trials, up to seven at once, which kept about a quarter of its cores busy. **Busy** means other work at a load average of 50 to 170, which only adds time. Times are in ms, a
median comes with its worst in brackets, and **bold** is over its limit. Except under "Rows", **the data files do not exist**; all the metadata does.
The counts of requests are from before [bookmarks and witnesses](../../docs/sizing.md), which add some.

"Streams" are 400 writers in one process, making 300 appends a second through a relay. A "new process" is timed from its first
request to its finished plan, and its peak memory includes about 60 MB of the program's code.

## History

`ledgerline-bench scale history --versions N`. New processes open the table by name and plan a one-row scan, 60 of each kind, while
the streams run. The limit is 1.5 times the first column.

| Quiet | 10,000 versions, `819a4e2` | 1 million, `819a4e2` | 10 million, `addee8d` |
|---|---|---|---|
| Commit wait, p50 / p99 | 49 / 115 | 48 / 103 | 47 / 105 |
| The latest version | 265 (446); 63 GETs | 243 (356); 58 | 247 (330); 71 |
| A random old version | 325 (498); 107 GETs | 357 (469); 108 | 370 (495); 123 |
| A random time | 322 (469); 107 GETs | 356 (438); 108 | 385 (505); 125 |

The worst ratio is 1.2, and no plan read over 240 kB. The worst of the busy runs at 10,000 gave 68 / 183, 298, 480 and 470.

Nothing that a commit or a cold open reads grows with history. A trip to the past goes through the index of checkpoints, which takes one more
GET, of about 25 ms, each time the history grows 64-fold. Ten million versions take 3 minutes to preload, as 717,000 objects.

**A month at 300 commits a second** is 778 million versions and 1.5 to 2.5 million checkpoints. That is three steps of the index, one more than at ten million:
an old version should take about 400 ms. The rest is arithmetic from a 90 s run of `storm` with compaction on, whose 27,013 commits left 2,224 segments
(2.8 MB) and 170 checkpoint objects (3.4 MB).

| Metadata of 778 million versions | | A month |
|---|---|---|
| Stored | 229 bytes a commit: 178 GB in 69 million objects | $4, at $0.023 a GB |
| Requests to write it | $2.04 a million, the most that `storm` cost once warm | $1,590 |
| For comparison, the PUTs of its data files | $5 a million | $3,890 |

Cleanup's cost at that size is not in the table, and was not measured.

## Files

`ledgerline-bench scale files --files N --scattered`. Each of a partition's thousand files lies at a random place in load order, which is the hard case. Quiet, at `addee8d`; 21 plans each.

| A new process plans by | 1 million files | 10 million | Limit |
|---|---|---|---|
| a column in load order | 230 (318); 46 kB | 226 (310); 54 kB | 1.5 times as long; 5 MB at a million |
| the partition | 254 (311); 272 kB | 293 (385); 2.3 MB | the same |
| Peak memory | 75 MB | 81 MB | 200 MB |
| Gap in the streams' commits when their relay is killed, three times | 227, 209, 193 | 196, 193, 246 | 1,500 |

The relay that takes over has never opened the table. On a busy machine the gap once reached 1,017 ms.

With 3 million dead rows, scattered over the whole table. Quiet, at `819a4e2`. [The journal](../manifest.md#three-million-dead-rows) has the two designs that lost.

| A new process plans by | 1 million files | 10 million |
|---|---|---|
| a column in load order | 324 (391); 91 kB | 299 (409); 101 kB |
| the partition | 361 (509); 4.6 MB (4.7) | 405 (482); 7.5 MB (7.7) |

On a busy machine the last row was 407 and **738**. The 5 MB are a limit at a million files; at ten million the limit is on time. Reading only the chunks needed there
makes it 4.9 MB, but 561 requests in place of 139 and a fifth slower, so that was not kept.

| kB that a checkpoint writes after: median, mean, worst of 12 | 1 million files | 10 million |
|---|---|---|
| 300 new files | 20, 31, 157 | 25, 37, 165 |
| 100 removals, scattered | 6, 5, 7 | 12, 11, 13 |
| 10,000 dead rows, scattered, on top of the 3 million (`aaaebc9`) | 52, 419, 4,092 | 66, 77, 205 |

That is in proportion to the change on average. Now and then a checkpoint merges all the dead rows, which took up to 1.6 s; no commit waits for it. The 100 removals
also read their files' blocks: 1.5 MB, and 2.8 MB of the larger table.

### Beside the peers

`make bench-peers`: a million files, whose partitions follow load order. [bench/README.md](../../bench/README.md#the-peers) says how each was tuned. The limit is half the best peer's time.

| Quiet and side by side, at `819a4e2` | By the partition | By a column in load order | Peak MB |
|---|---|---|---|
| Ledgerline, 21 runs | 227 | 250 | 74 |
| DuckLake on DuckDB 1.5.5, 2 runs | 2,173 | 2,075 | 278 |
| pylance 15.0.0, 2 runs | 2,274 | 2,403 | 959 |
| deltalake 1.7.0, 2 runs | 5,223 | 5,411 | 529 |
| pyiceberg 0.12.0, one run on a **busy** machine | 1,121 | 76,822 | 154; 632 |

Building pyiceberg's table took too long for the time that there was on the quiet machine.

## A late merge

`ledgerline-bench scale merge`. A merge of a million keys began a million commits ago, and a tenth of those were upserts of 100 keys. It is timed from its last data file.

| | Its commit; the limit is 5,000 | Requests | The streams' p99 before | and meanwhile; the limit is 200 |
|---|---|---|---|---|
| Quiet, `819a4e2` | 1,357 | 2,134 | 107 | 91 |
| Busy, `aba8b22` | 1,701 | 2,145 | 108 | 158 |
| Busier, `80c2970` | 2,384 | 1,955 | **358** | 108 |

[The journal](../late-merges.md) has heavier mixes, in simulated time, and the serializable merges that are still slow.

## A giant commit

`ledgerline-bench scale giant`. The table's other writers wait while its list of files is stored. The figures are the longest gap in the streams' commits, and their longest wait.

| Files; quiet | Before, at `80c2970` | Now, at `819a4e2` | Its own wait, now |
|---|---|---|---|
| 30,000 | | 94; 114 | 309 |
| 300,000 | 637; 967 | 292; 498 and 237; 469 | 2,238 and 1,959 |
| 750,000 | | 541; 953 | 4,324 |
| 1,000,000 | 2,737; 3,522 | refused | |

A commit's list of files may be 40 MiB once packed, which here is 800,000 files. A longer one is refused before anything is sent, and must be
committed in parts. A restore cannot be, so its list may be 1 GiB, and holds up the table for that much longer.
The checksums of an import's parts, up to 4 MiB for each TiB, count only against that larger limit. [The journal](../giant-commits.md) has the alternatives.

## Rows

`make bench-lineitem`: 12 million rows of TPC-H lineitem, from and to Arrow in memory, through Python. Plain Parquet is pyarrow with 32 threads and 32 files.
The limits are deltalake's time, and 1.2 times plain's.

| Quiet and alone, at `819a4e2`; median of 3, with its range | Append | Open | Scan | Processor: append; scan |
|---|---|---|---|---|
| Ledgerline | 2,006 (1,932 to 2,412) | 126 | 469 (435 to 540) | 10,850; 4,468 |
| deltalake 1.7.0 | 3,912 (3,726 to 3,939) | 127 | 938 (844 to 1,438) | 9,223; 3,645 |
| Plain Parquet | 2,760 (2,694 to 4,751) | 1 | 611 (595 to 620) | 18,053; 9,875 |

That is 0.73 times plain to append, and 0.97 times to open and scan. On a busy machine, with half the rows, it was 1.12 and 1.01. Appends are probably held back by
the store, which shares one disk, and deltalake can use only one of its five endpoints. The `data_speed` example compares with the `parquet` crate in memory. It last gave **1.22** and
**1.28** on a busy machine, and has not been run again.

`ledgerline-bench scale ingest`: one process appends batches of 1,000 rows of 5 columns, 256 at a time. Then one process compacts them. Quiet, at `addee8d`.

| | Measured | Needed | Processor time a file |
|---|---|---|---|
| Appends | 2.2 million rows a second | 290,000 | 0.81 ms, with making the rows and both requests |
| Compaction | 1,431 files a second | 300 | 0.91 ms |

So all of Corvid's appends take a quarter of a core. A profile of them shows no one large cost but the allocator.

## Idle tables

`ledgerline-bench scale idle`: one maintainer, and 20,000 empty tables that were last written a day ago. Busy.

| | At `80c2970`, idle for a month | Now, at `aba8b22` |
|---|---|---|
| The first two rounds, which clean every table | 11 minutes; $2.30 | 9 minutes; $2.30 |
| The five minutes after | 101 requests a second; 4% of a core | 50 a second; 3% of a core |

That window is a little quieter than later ones. In the long run it is one GET a table in five minutes, or $69 a month, and a sixth of that for tables that have
been idle for three weeks; tests count both in simulated time. Cleaning each table once a week adds about $10.
