# Everyday calls, and TPC-H beside DuckLake

Only commits, plans and bulk scans had been timed beside the peers. Two new benchmarks time the rest, on our store with the `s3` latencies:
`make bench-queries` and `make bench-calls`. Every answer is checked. No relay or maintainer runs, so no table has a key index.
DuckLake's Postgres is on loopback, so its metadata costs it no request.

The aims were that TPC-H takes no longer than DuckLake's, and that no call is slower than the best peer's, or than three gets in a row (about 70 ms) if that is more.
The first is met. The second is met for most plain reads on a kept handle, and [missed by the calls below](#what-is-still-slower).

## TPC-H at scale 1

Each format opens a new handle, and runs the 22 queries twice. These are three alternating rounds on a quiet machine of 32 cores, in seconds.
In each of the last four rows, one change was switched off.

| | First pass | Again | MB read |
|---|---|---|---|
| **Ledgerline** | **4.01, 4.03, 3.98** | **1.98, 2.08, 1.93** | 238, then 0 |
| DuckLake | 4.45, 4.73, 4.74 | 2.22, 2.40, 2.39 | 209, then 0 |
| without [the cache](cache.md) | 11.5, 11.9, 11.5 | 10.9, 11.5, 11.4 | 1,796 each time |
| without the early start | 5.32, 5.29, 5.52 | 3.35, 3.47, 3.40 | 238, then 0 |
| without joins' keys | 3.88, 4.21, 4.24 | 2.14, 1.98, 2.01 | 238, then 0 |
| without filters' columns first | 3.85, 4.11, 3.96 | 1.91, 2.00, 1.98 | 240, then 0 |

**The early start.** With the cache alone, a repeated pass still lost. Each query spent 77 ms in learning that no table had changed: two rounds of gets, each as slow as its slowest.
That check is what makes a read fresh, so it stays. A query now starts on the versions that its handle last saw, if those tables were quiet, while the snapshot is read.
Its rows are given out only if the snapshot has exactly those versions. A wrong guess wastes the work of those two rounds, and a result that nobody reads within 100 ms is stopped.

**Joins' keys.** A hash join gathers its left side before it starts its right. It then hands the right side's scan its keys, by which that skips files and row groups, and for whole numbers and dates single rows. [Other types came later](joins-on-few-keys.md).
It is our own short walk of the plan. DataFusion's dynamic filters would need its second pushdown of filters, which is off, and would have to survive our join that spills.

**A filter's columns first.** If under one row in 64 passes, only those rows of the other columns are decoded, and in a table with a key only their pages are fetched.
The same goes for the keys and row ids that `changes` and `get` look for. A filter that keeps passing too many rows is given up. Only our own files are read in part.

We expected most of these last two, and **on TPC-H they gain nothing that can be measured.** Its filters pass too many rows, its keys are scattered over all the files, and at scale 1 most cores are idle.
They stay for the reads that they spare elsewhere. A scan for one customer among 30 million rows reads 205 MB of 966, and a join with a few keys opens only their files.

## Each call

A table of six columns with a key is loaded by 10 commits of 1,000 rows, or by 200 of 15,000. Each call is timed as the first of a new handle, opening included, and three times on a kept one.
A peer first brings its handle up to date, as our reads always do. An upsert or a merge has 1,000 scattered keys. A filter, an update and a delete match about 30 scattered rows.

Times are medians in ms: of three rounds at 10,000 rows, and of **one round** at 3 million. Those two runs and the one of 30 million shared one machine of 32 cores, each with its own store.

| On a kept handle | 10,000 rows: Python | SQL | Best peer | 3 million: Python | SQL | Best peer |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 56 | 53 | 12 | 67 | 58 | 11 |
| `scan` | 77 | 52 | 22 | 92 | 221 | 293 |
| A filtered scan | 63 | 60 | 19 | 93 | 48 | 50 |
| `get` | 65 | 53 | 17 | 74 | 45 | 19 |
| `history` | 57 | | 9 | 70 | | 11 |
| An old version | 96 | 130 | 19 | 194 | 366 | 217 |
| `append` | 85 | 319 | 65 | 56 | 335 | 67 |
| Loading CSV | 59 | | 71 | 337 | | 389 |
| `upsert` | 106 | 177 | 497 | 76 | 152 | 736 |
| `count` after it | 75 | 99 | 17 | 197 | 146 | 26 |
| Its `changes` | 109 | | 158 | 248 | | 181 |
| `MERGE` | | 302 | 463 | | 501 | 669 |
| `update` | 188 | 194 | 235 | 509 | 251 | 309 |
| `delete` | 184 | 178 | 164 | 370 | 191 | 185 |
| An idle `vacuum` | 432 | | 64 | 632 | | 101 |

The next table has our time over the best peer's. The command is held against a peer's first call plus the time to start Python and import that peer.

| On a new handle | 10,000 rows: Python | SQL | Command | 3 million: Python | SQL | Command |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 3.1 | 2.6 | 1.0 | 1.9 | 1.3 | 0.7 |
| `scan` | 1.4 | 1.0 | 0.8 | 0.8 | 0.9 | 1.6 |
| A filtered scan | 1.7 | 1.1 | 0.7 | 0.7 | 0.4 | 0.6 |
| `get` | 1.2 | 0.8 | 0.7 | 0.8 | 0.7 | 0.8 |
| `history` | 1.1 | | 0.9 | 2.1 | | 1.5 |
| An old version | 1.8 | 1.9 | 1.0 | 0.8 | 0.8 | 0.9 |
| `append` | 1.4 | 2.0 | 1.6 | 1.4 | 2.0 | 1.3 |
| Loading CSV | 1.5 | | 1.5 | 1.3 | | 1.3 |
| `upsert` | 1.1 | 1.0 | 0.7 | 0.4 | 0.4 | 0.5 |
| `count` after it | 3.7 | 2.8 | 1.3 | 7.1 | 4.8 | 1.4 |
| Its `changes` | 1.3 | | | 3.7 | | |
| `MERGE` | | 0.7 | 1.0 | | 0.3 | 0.5 |
| `update` | 0.7 | 0.8 | 1.0 | 0.5 | 0.4 | 0.5 |
| `delete` | 1.2 | 0.9 | 0.8 | 0.7 | 0.5 | 0.5 |
| An idle `vacuum` | 3.2 | | 3.0 | 2.0 | | 2.2 |
| `compact` | 3.4 | | 3.0 | 11.9 | | 9.3 |

At 30 million rows, through Python alone, no call took ten times as long as at 3 million. On a new handle, `scan` went from 0.48 s to 1.3, `changes` from 0.91 to 1.5,
and `compact` from 7.2 to 28. On a kept one, `count`, `history` and `append` stayed level. Each was timed once, and memory was not measured.

## What each change gained

The machine that ran the old build was too busy for its times to count, so these are mostly requests and bytes, at 3 million rows on a kept handle.

| | Change | Before | After |
|---|---|---|---|
| `SELECT count(*)` | It is answered from metadata, as in Python | 233 requests, 117 MB | 5 requests |
| A filtered scan | The cache | 265 requests, 134 MB | 5 requests |
| `history` | The cache keeps its digests. A new handle fetches up to 256 segments in one round, where it began with 40 | 222 requests | 5 |
| `count` after an upsert | The cache | 286 requests, 138 MB | 8 requests |
| `changes` of an upsert | The cache. It also reads the head once, and not four times in a row | 772 requests, 391 MB | 30 requests, 1 MB; 133 MB on a new handle |
| A query of one small table | The table's own head confirms its name, so the lake's log is not read first | Four rounds of gets | Two |
| An idle `vacuum` | Its listings run beside its round | 780 ms at 10,000 rows, on the busy machine | 432 ms |

## What is still slower

- **An idle `vacuum`** makes two commits, and reads the head around them. It could skip them if it had run a moment ago, but that would help only a benchmark. The bounds on erasure rest on a daily run being a real one.
- **`count` and `changes` after an upsert** must find the rows that it replaced, which the upsert did not look for. The upsert and the count together still beat every peer's on a kept handle.
  A file of up to 2 MB is fetched whole, so without a key index a new handle reads all of this table.
- **`compact`** also resolves the upserts and builds the key index. deltalake's merges had rewritten its files already. We did not profile it.
- **SQL's `INSERT`** into a table with a key checks that its keys are new, in a transaction. No peer checks that.
- **A new handle's first call on a small table** reads a label, a head, a floor and receipts, where Lance reads one manifest.
- **Python's `update` and `delete`** do not use the cache, so that a writer stays small. **An old version** replays its part of the log at each call.

## Release 0.4.0

This is one round at 10,000 rows, in ms, of [the release's build](runs/release-0.4.0.md#python-java-and-the-peers). The best peer's time leaves out the start of Python, which the command's includes.
A round at 3 million rows ran beside it, and was stopped after 330 s with no result, for lack of time.

| | Kept handle: Python | SQL | Best peer | New handle: Python | SQL | Command | Best peer |
|---|--:|--:|--:|--:|--:|--:|--:|
| count | 55 | 66 | 18 | 236 | 172 | 231 | 110 |
| scan | 56 | 56 | 17 | 297 | 175 | 262 | 160 |
| filtered scan | 55 | 56 | 20 | 317 | 193 | 301 | 206 |
| get | 77 | 50 | 18 | 236 | 140 | 274 | 136 |
| history | 62 |  | 9 | 202 |  | 318 | 135 |
| old version | 119 | 111 | 28 | 306 | 320 | 309 | 168 |
| append | 70 | 325 | 78 | 359 | 528 | 574 | 243 |
| load CSV | 71 |  | 51 | 372 |  | 616 | 215 |
| upsert | 121 | 204 | 506 | 332 | 423 | 458 | 593 |
| count after it | 95 | 107 | 17 | 322 | 214 | 278 | 97 |
| its changes | 104 |  | 148 | 389 |  |  | 214 |
| merge |  | 289 | 424 |  | 351 | 483 | 639 |
| update | 221 | 210 | 229 | 359 | 343 | 625 | 478 |
| delete | 221 | 180 | 144 | 489 | 462 | 489 | 441 |
| idle vacuum | 541 |  | 98 | 675 |  | 1148 | 251 |
| compact |  |  |  | 971 |  | 1029 | 283 |
