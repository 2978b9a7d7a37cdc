# Merging carried files by spans

**Problem.** Compaction made nearly one get for each small file, and fetched twice the bytes that it merged. In `tenfold` that was 1,500 gets and 80 MB a second, though the files lie 22 to a pack.

A job was the files of one partition. A stream writes to several, here eight, and its files share segments and packs in the order in which they came. So each job picked its own out of every pack, with its neighbours if the gap was under 64 KiB, and seven other jobs did the same.

| Option | |
|---|---|
| Sort each pack by partition | A scan reads in load order, and would then need a request for each file. Older readers could not be taught otherwise |
| Keep fetched packs in a cache | Maintainers share a flood out by jobs, so each of eight would fetch every pack |
| **Cut jobs by load order, across partitions** | Built. A job fetches its objects once, and hands their files to one writer for each partition |

A *span* is 1,024 to 2,047 carried files. A partition takes part if it has 16 files in it, since fewer are not worth a put. A table with one such partition, or a stream so slow that its files ripen first, is merged as before.
Files wait until their span has 128 for each partition, which is what each waited for by itself. Without that wait the busiest partition would go first and leave holes in every object.
Any job of several groups fetches for all of them at once, whether or not it is a span.

These are for 15 s on 32 quiet cores: three runs before, alternating with three after. Those after also have smaller files and differ in their copies, which compaction does not see. In one of them the hottest table of `tenfold-lake` was carried and not packed, and its gets are in the range.

| | Before | After |
|---|---|---|
| `tenfold`: upkeep's gets of packs a second | 1,450 to 1,690 | 125 to 129 |
| Their MB a second | 74 to 89 | 58 to 59 |
| Files that it put a second | 6 to 7 | 23 to 25 |
| Upkeep's cores | 1.64 to 1.82 | 1.29 to 1.33 |
| `tenfold-lake`: upkeep's gets of packs and segments a second | 1,890 to 1,960 | 630 to 800 |
| The most small files seen in `tenfold` | 11,500 to 12,500 | 13,500 to 18,000 |
| The same in `tenfold-lake` | 3,700 to 4,800 | 5,100 to 7,000 |

**The backlog was longer in those runs.** Their compactors run every 10 s, and did two spans at a time where they had done eight jobs of 512 files. They now do eight. That was changed after these runs.

With two maintainers and 2,500 commits a second over 3,000 tables, half of them to one, on twelve cores of a busy machine, in one run each:

| | Before | After |
|---|--:|--:|
| Gets of packs and segments a second | 1,884 | 949 |
| Processor time for a commit, in µs | 548 | 443 |
| The most small files seen | 3,711 | 3,908 |
| Compactions committed | 127 | 36 |

## What is left

A maintainer reads each segment of a warm table twice: its frame to follow the log, and its files to merge them. Most of those hold one commit, so that is two gets for each. A relay's report could spare the first, but checkpoints and cleanup need the whole head.
Its profile is otherwise flat. Zstd has 14%, Parquet's dictionaries of numbers 9%, and the allocator and its page faults about 18%.
