# Keeping up with changes by key

[The first run at full rate](changes-by-key.md#the-first-run-at-full-rate) saved every commit, but 445 of 517 reads never finished. This entry has what was done about that,
the rival design, and what still misses. [docs/performance.md](../docs/performance.md#changes-by-key) has the runs.

## Why readers collapsed

The cause was found by reading the code, since an attempt to profile the old build on a busy machine gave no samples. A plan turned every unresolved key into a row id.
At 62,000 keys a second that means most of the index or all of the keys, and thousands of small files, for each reader. A scan never needed those ids.

So a plan now carries the keys, and reads no data. The benchmark's check of a plan changed with it: its rows must be the version's, plus exactly those that the replay says the unresolved changes took.

That was not enough. On separate machines, with 100 million rows and a backlog that began at up to 1.8 million keys, a read still took 19 s at the median. The largest item in that profile was sorting the keys.
They are now dealt out by their first bits.

## Counts, and scans without the key

These need ids, or must read a column that they have no other use for. Nearly every version of a busy table has unresolved changes, and keeps them for ever, so a count of last month's version would scan all its keys.

But a resolver found those rows a moment later. A resolve now says how old each of its rows is, which costs one more put, and a reader takes its superseded rows from the resolves that follow its version.
For the latest version it waits for one. A count of 100 million rows then takes 1.7 s and reads no data, against 0.05 s at rest.

## The maintainer

It resolved every 5 s, and only once it had indexed all new files. Small files waited behind large compactions and cleanup, and reached 6,520. Resolving and light merges now have a task each while a table is hot,
and the resolver indexes only small files. Small files stayed under 1,100, and the backlog near 250,000 keys.

With no maintainer, every writer whose turn came resolved at once, each opening every small file ever written. Now one reserves the backlog, merges the small files and resolves, and the others wait for it.

A committer keeps only its last 4,096 commits or so, and granted reservations on files that had gone before those. A test shows that, and such a reservation is now sent back.
It is the likely cause of the 1.9% of compactions lost at ten times the load, but that load has not been run again.

## The rival: resolve as it commits

Commit `ce3853c` has a prototype, and `ledgerline-bench scale rival` there runs either design. One handle stands for the relay. The rival's keeps the index on disk and every changed key in memory,
and must be the table's only writer. One run of each: 100 million rows, 300 commits a second for 36 s, the `s3` profile, with the rows checked afterwards.

| ms | Resolve later | Resolve as it commits |
|---|---|---|
| The call, p50 / p99 | 55 / 226 | 116 / 451 |
| of which the lookup | | 1.8 / 17 |
| A count; 25 to 49 at rest | 1,038 to 1,461 | 223 to 286 |
| Two columns without the key; 442 to 573 at rest | 1,765 to 2,587 | 572 to 879 |
| Every column; 1,700 to 1,833 at rest | 2,147 to 2,495 | 1,924 to 2,245 |
| A new relay's first commit | 329 | 5,675 |

The calls are not alike: the prototype uploads its file, where ours has the segment carry it. The lookup is all that the design itself adds, and that is little.

**The rival is better for readers, and we keep ours.** Its takeover is fourteen times the limit of 0.4 s on a gap, and copies an index that grows with the table. It also cannot commit through the bucket alone, so ours would have to stay beside it.

## What still misses

- **Ten plans a second of 100 million rows are more than one thread can make.** It is saturated after a minute, and never recovers. On a million rows it takes a third of the thread.
  Its load rises as the backlog stays level, so the suspect is decoding the dead rows, which grow by some 50,000 a second until a fifth of a file is dead. That has not been profiled.
- **Ten times the rate collapses** on one machine, which was 28 of 32 cores busy. The maintainer landed four compactions. The cause is not known.
- **A sorted compaction of 2.3 GB peaked at 1.8 GB,** though it now runs one sort and four row groups at a time. The guess that those made the peak was wrong, or incomplete.
