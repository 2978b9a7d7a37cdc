# Staying level for half an hour

**The problem.** The first `corvid-soak` gave right answers and failed nearly every guard. Merges went from 0.9 cores to 6 and upkeep from 0.8 to 4.6, and then
small files, garbage and waits all rose. [machines.md](runs/machines.md#half-an-hour) has every full run.

Thirteen minutes on ten cores of one machine showed the same, with one store node and a tenth of the analysts. That machine was busy, so go by CPU and bytes.

| Means over two minutes, from minute | 0 | 4 | 8 | 16 |
|---|---|---|---|---|
| Merges' cores: before; after the first three changes below | 0.66; 0.21 | 3.2; 0.39 | 4.8; 0.32 | after: 0.63 |
| What they read, MB a second | 32; 12 | 139; 20 | 231; 22 | 29 |
| Upkeep's cores | 0.52; 0.34 | 3.1; 0.51 | 2.6, starved; 0.54 | 0.67 |
| Small files | 899; 602 | 1,432; 641 | 4,989; 637 | 638 |

The changes were measured together, so their shares of the gain are not known.

## Upkeep was counting, not compacting

I expected rewrites of the same rows. But a profile gave **66% to inserting row ids into a set, one by one**, and under 2% to Parquet's encoder.
A compacted file's range of ids takes in those of other files, and the merges' dead rows made most files look worn. To find out, a compactor read
the file's ids, and kept only a count, which went stale once a few more rows died. Forty of them did that, on the threads that also ran cleanup:
a vacuum of the hottest table took 129 s, where it had taken under one. That is why garbage grew.

Ids now go into sets, and are looked up in them, a run at a time. A compactor keeps the ids themselves if they are compact, as they are unless the file was sorted,
and never reads them again (`0a2b5a8`). Each of the forty still reads them once.

## Merges read what the streams had appended

Compaction merged neighbours in load order, whatever wrote them. So most files came to hold a few old keys from a merge among the streams' new ones, their bounds
took in everything, and an upsert hashed more keys with every minute. Only the chosen options were built.

| Option | Verdict |
|---|---|
| Sort by key in every compaction | Narrows row groups but not files, so an upsert still opens them all. It also costs a sort, and scatters row ids. The `sort-by` property offers it |
| A filter of keys for each file | An upsert of 200,000 keys gets a false match from nearly any filter of bearable size |
| Split groups at the widest gap in their keys | Needs nothing in the format. But one file that spans the gap closes it for good |
| **Mark the files that updates and upserts write, and merge them only with each other** | Chosen (`0e22d23`). One optional flag, which readers ignore |
| **Compare a key with the upsert's lowest and highest before hashing it, and delta-encode integer keys** | Chosen too. Alone they would only have made the slope gentler |

The flag also spares appended rows from being rewritten because their neighbours died. It does nothing for a table that is written only by upserts, or whose keys are random:
there an upsert reads every file's keys, as before. Here it reads those that merges wrote, which stop growing once the merges' 50 million keys exist.

## The merges that failed for no reason

The first run's records were not kept, so I starved the old code on four cores for twelve minutes. Of the 60 merges that neither landed nor met a real conflict, 59 were still at work when the run
ended, and one had taken so long that its files were past the grace period. None was a false conflict. No merge has failed needlessly in a full run since.

## Losers left their keys behind

With the CPU level, the hottest table's metadata swung between 445 and 973 MB. The records accounted for nearly all of it as sets of keys, and for up to three quarters as
those of merges that had lost. A merge uploaded its keys and then looked for conflicts, and cleanup keeps a set that no commit names for the retention *and* the grace period.
Now it looks first, and again after the upload (`c039336`). That costs a winner one more read of the log's head, and the metadata stays under 300 MB, as means over three minutes.
Having the loser delete its set was the other way, but a transaction's part in another table may still name it.

## Analysts' memory, twice

The guess was a cache full of pieces that checkpoints had replaced. So a checkpoint that was only read as the latest was dropped once it was far behind, and took its pieces
with it (`8a274e3`). **That was not enough**: in two full runs memory still grew 1.30 and 1.28 times.

Counting one reader's heap for each table showed why. The hottest table cost 110 kB. The sixth cost 251 kB, because the workload compacts only five tables, and it had 8,596 files by then.
Those pieces had not been replaced. They were current, growing, and held for ten minutes by everyone who had once read them.

So a frame now leaves the cache after two minutes without use, replaced or not (`8c5be70`). That is less code, as the cache need know nothing of checkpoints. The cache holds packed bytes,
so a reader that comes back later pays two rounds of requests at most, and no more decoding than before.

Growth fell to 1.16. It was not free: between the two runs, the p99 of warm reads rose by 13 to 23 ms, which took reads of two tables from 397 ms to 421, over their limit.
That is one run each, and other changes lie between them.

## A stall that readers did not get over

**[Since fixed](crowds.md).** In one run on a busy machine with a single store node, everything stalled for a minute, and the machine ran out of ports. What began it is not known.
The writers then caught up, but hardly a read succeeded in the 100 s until I stopped the run.

So I froze the whole store for 30 s under the same load, at `e649534`, on the four machines of the last run. Commits were back to their usual waits about 20 s after the thaw.
The analysts were not, two minutes later: they finished under 15 reads a second of the 100 offered, and the rest timed out or never ended. Each of their eight processes
filled its one thread, their memory went from 0.5 GB to 13, and every store node kept reaching its limit of 17,952 connections and closing them.
58 commits were not saved. The check called the run void, as I copied one machine's records before its driver had ended; it found nothing else wrong.

The likely cause, not profiled: the outage lines up all 3,000 analysts, 375 to a thread, and each has its own limit on requests. A read then takes so long that the log outruns it,
or its requests time out and are sent again. The runner makes it worse, as an analyst goes on to every read that it missed. Real analysts would not share threads,
but a server with a handle for each user would.
