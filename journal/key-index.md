# One row from fifty million

## The problem

Bounds cannot rule out a file for a random key. So finding ten UUIDs among 50 million rows read every key in the table, and so did each resolve of
changes by key. The aim was one row, cold, in under 0.35 s on the `s3` profile and under 2 MB, and a resolver that keeps up with 30,000 keys a second.

The figures below are from `crates/keys/examples/layouts.rs` and `crates/ledgerline/examples/get.rs`. Waits are in simulated time on the `s3` profile, so they
leave out the processor. Processor times are from a machine whose load was about twice its 32 cores. Requests include hedged copies.

## What a run names: files, and not versions

The starting design mapped a key to a row id, since ids survive compaction, and made the index valid for the versions that it names. That was not built. Working it through gave three troubles:

- An id does not say where its row is. Compacted files' ranges of ids overlap across partitions, and after a sort they all overlap, so a lookup would read columns of ids.
- The index would go on holding ids that compaction has dropped, and the resolver must not kill those again. Telling them from live ids takes the id columns too, or the log.
- A merge that drops dead entries is wrong for older versions and after a restore. On a busy table, even a fresh reader's version may be older than the newest run.

So an entry is a hash, a file, a position and a row id, and a run lists **every** row of the files that it names. That is true for ever, and needs no rule for
restores, pins, duplicate keys, imports or engines' files: a version's live files are either covered or scanned. For the same reason the root needs no log and no lock, and is simply overwritten.

The price is that compaction's output must be indexed again, and is scanned until then. The load below includes that.

## By key or by hash, and how to find a block

A change by key carries only hashes, which settles it for the resolver. The other layouts were measured all the same, as the requests that they would make over the same 50 million keys.
Each is cold, with the root, and is a mean of 40.

| Layout | 1 key | 10 keys | 1,000 keys |
|---|---|---|---|
| By key, UUID text, a directory in each part | 3.5 gets, 315 KB, 74 ms | 24 gets, 2.9 MB, 126 ms | 1,307 gets, 26 MB, 622 ms |
| By key, serial numbers | 3.9 gets, 50 KB, 75 ms | 25 gets, 0.4 MB, 114 ms | 1,088 gets, 19 MB, 535 ms |
| By hash, a directory in each part | 3.7 gets, 86 KB, 74 ms | 26 gets, 0.8 MB, 126 ms | 1,235 gets, 15 MB, 586 ms |
| The same, with a filter of 10 bits a key in the bucket | 5.1 gets, 91 KB, 103 ms | 38 gets, 0.7 MB, 168 ms | 1,404 gets, 54 MB, 718 ms |
| **By hash, no directory** (the real code) | **2.2 gets, 43 KB, 51 ms** | **13 gets, 0.4 MB, 74 ms** | 1,101 gets, 48 MB, 516 ms |

Order by key wins one case by far: 1,000 of the newest 100,000 serial numbers take 3.6 gets and 86 ms. But there the files' bounds already find the file. So a lookup weighs
what it would fetch against a scan of the files that are left, and takes the cheaper.

Hashes are evenly spread, so a line from a part's first hash to its last places any entry to within about a thousand. The root records each part's worst error, and a
lookup fetches that window, which saves the directory's round trip. A key with very many rows widens the window of its own part, and no other.
A filter in the bucket only adds a round trip: asking it costs a request, as asking the run does. Filters in the maintainer's memory were not tried.

| Part | Block | 1 key | 1,000 keys |
|---|---|---|---|
| 2^18 entries | 128 | 31 KB | 31 MB |
| **2^20** | **128** | 43 KB | 48 MB |
| 2^22 | 128 | 73 KB | 75 MB |
| 2^20 | 32 | 41 KB | 45 MB |
| 2^20 | 1,024 | 74 KB | 72 MB |

The waits were the same in all: 48 to 53 ms, and 512 to 526 ms. Parts of 2^20 keep a billion keys to a thousand objects, and as many open files in a maintainer.
Building the 50 million wrote 47.7 bytes a key, half of it for sorted spills, and took 31 s of work and 18 s of waits.

## Under load

From the bucket, 30,000 keys a second would fetch most of the index each second. So a maintainer copies whole parts to its disk, and keeps each block's first hash in memory.
On 100 million keys, for 300 s, with 300 new files of 100 rows a second, those gathered every 10 s, and a file of a million rows rewritten every 7 s:

| | |
|---|---|
| Work, each second | 265 ms to build and merge, and 104 ms to look up 30,000 keys |
| Requests, each second | 12.8 gets and 2.8 puts, not counting the reads of data files |
| Bytes, each second | 21 MB read, the first copy to disk included, and 15 MB written |
| Then one key, cold | 13.8 gets, 362 KB, 76 ms |

That run has no data files and no commits. A billion keys were not measured.

The newest files are not indexed, and at this rate they are hundreds. An unresolved change already lists its keys, so a read by key passes over its files unless it names one of those.

## From a position to a row

A row group is 16 MiB, so the index alone would miss the limit on bytes. Keyed tables now write pages of 64 KiB, and list them in the footer with a checksum each.
Parquet's offset index would have served other engines too, but has no checksums: a damaged row number there would quietly give no row. Nor does it say which pages need the dictionary.

The first guess was to cut every dictionary to 256 KiB. A million rows with 30,000 distinct names then took 5.9 MB instead of 2.2. So text keeps its 1 MiB, and only
numbers are cut. That still costs something: a column of 60,000 distinct integers takes 4.3 MB instead of 2.3. The six mixed columns below take 3% less than before.

On 50 million rows of six columns, 2.7 GB, from opening the lake to the rows:

| | Median | Slowest or largest | Gets |
|---|---|---|---|
| 1 key, cold, 50 times | 258 ms, 520 KB | 374 ms, 1.3 MB | 45 |
| 1 key, on an open table, 50 times | 146 ms, 539 KB | 205 ms, 1.4 MB | 14 |
| 10 keys, cold, 50 times | 336 ms, 6.6 MB | 433 ms, 8.8 MB | 138 |
| 1,000 keys, cold, 3 times | 1.07 s, 433 MB | 1.16 s, 440 MB | 5,741 |

Most of the cold requests open the table. Nothing of a data file is cached, so a warm read still fetches a footer and pages. The bytes grow with the columns that are asked for.

## Two wrong guesses

- `verify` first called a missing part corruption. But a frozen builder may put back a root whose runs were merged and deleted long ago, and no rule is broken. So only damage is reported.
- A builder first read every file. A maintainer may not read imported files unless it is told to, so every visit to such a table failed. It now leaves those files to be scanned.
