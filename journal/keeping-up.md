# Keeping up with ten times the changes

**The problem.** `tenfold-changes` left 5,981 commits unsaved in 30 s. Its backlog reached 15 million keys, and over 1% of its reads never ended. `changes` had a p99 of 1,313 ms, with the store's own put at 443.

Unless it says otherwise, each figure is of one run on a machine that other work kept full.

## The roofline

3,000 commits a second have 620,000 keys, and 14 MB of new rows once those are merged. [Resolving from memory](resolving-from-memory.md) needs a fifth of a core for them, and about six requests in a row.
So a resolve should take under a second, and the backlog should stay near a million keys. Loading 100 million keys takes about 12 s of one core.

The store's disk writes 372 MB/s, which with three copies is 124. The log takes about 40 of those. What upkeep writes is worked out from its rules, unless it says measured:

| Times that upkeep writes | Before | After | How |
|---|--:|--:|---|
| An entry, in the first build of the index | 2 to 3 | 1: measured, 2.44 GB for 100 million rows | It is sorted in memory. Before, sorts spilled to the bucket, and the steps were merged again |
| A new row | 3 | 2: measured | Young files merge into 64 times the largest, or a whole target, and not six times |
| Its entry in the index | 2 to 6 | 1 | Files that will soon be merged are left out, and so are merges of runs that will go with their files |
| An old row, for each that dies | 4 | about 1 | Under a heavy stream a file waits until 30 to 70% of it is dead, and not a fifth |

Without erasure, that is about 18 bytes for each byte of new rows before, and 4.5 after. Scattered keys wear all files alike, so with one threshold the whole table came due at once. Each file now has its own.

The price is that scans read more dead rows at this rate, and that lookups scan up to 10 s of new keys. Neither was timed by itself.

## Why it fell behind

My first guess was the cost of a resolve. The profile was flat, and the causes were these.

| Cause | Change | Gain |
|---|---|---|
| The first look found 5,576 keys. With the index unfinished they took a scan of the table, during which nothing noticed the stream | A light resolve is given up once the backlog turns heavy | 6.7 s at the start of that run |
| The benchmark gave the maintainer six threads at a low priority. The command has one for each core, and more as needed | The benchmark now matches the command. Loading and resolving use more of them | The first resolve from memory took 3.7 s. Before, it had not ended after 20 |
| Eight jobs of 512 files shared one task, and each took up to 3 s | Up to 32 jobs, each in its own task | On 30 million rows, with the store in memory, small files peaked at 14,800. Before, they reached 58,500 in 45 s and were rising |
| Plans decoded dead rows one by one, and checkpoints encoded them so. That was a quarter of the readers' samples, and growing | A block that needs a bitmap is stored as one | It left the top of the profile. In that same pair of runs, the median first read went from 1.9 s to 1.2 |
| The 300 analysts shared one thread, and need 2.5 cores | They have eight processes, as in other workloads | With one, most reads never ended. With four, on 30 million rows in memory, all did |

A read is dear here because the summary of such a log is too long to keep. Each reader replays some thousands of commits, and sorts a million keys.

Writers were first slowed at 18 million keys, after 25 s. The limit is now 4 million, and a backlog that goes on to 6 gets no more patience.

## On 100 million rows

These are single runs on a machine of 32 cores that ran nothing else. Each saved every commit, and passed its check. The store had become faster too.

| | p50 / p99 | The store's put, p99 | Most unresolved keys | Upkeep wrote: rows, the rest | |
|---|---|--:|--:|---|---|
| `changes`, 45 s | 139 / 548 | 262 | 539,000 | 3.6 GB, 4.1 GB | The host held back a quarter of the processors. Reads had a p99 of 9 s |
| `merges`, 80 s | 50 / 204 | 166 | 269,000 | 0.6 GB, 3.2 GB | The merge of ten million took 26.1 s, and 13.3 at rest. That of 50,000 took 7.1 and 5.8, and the delete 1.1 and 0.6 |
| `tenfold-changes`, 60 s | 790 / 7,317 | 367 | 9.9 million | 2.9 GB, 4.2 GB | Its p99 was 200 to 500 ms in each of the first 15 s. Then it fell behind, writers were slowed, and 307 calls were unfinished or refused, nearly all of them reads |

So `changes` and `tenfold-changes` still miss their limits.

**The first table leaves out what is probably the largest cost.** `changes` added under 0.1 GB of rows, yet upkeep wrote as much as the whole table. Its retention is 40 s, and a file of that age is [rewritten for any dead row](erasure.md).
So all 3 GB and their index are due again every 40 s, which is more than the disk takes. `merges` has the same stream with a retention of 600 s, and most of its seconds had a p99 near 100 ms.
`tenfold-changes` has the retention of `changes`. No run has varied the retention alone.
