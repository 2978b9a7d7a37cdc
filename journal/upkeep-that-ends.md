# Upkeep that is missing or behind

## A lake with no maintainer

**Problem.** Nothing bounded a streaming table's small files, and every read opens them all. Only the last option was built.

| Option | Why not |
|---|---|
| Committers refuse writes past a limit | A dead maintainer would stop the streams, and the table would still not recover |
| Committers throttle by themselves | The files would only grow more slowly. A committer's state does not count them, either |
| Relays merge | They link no Parquet, and a lake may have none |
| **A writer merges, after its commit is saved** | Writers already resolve changes by key in this way |

The limit is 8,192 files, so that a job of some thousands of commits never sees a version that it did not make.

These are single runs of `storm --duration 120 --rows 10` with no compactors, a short history and one store node, on a machine whose load was three to five times its cores.

| | Most small files | Appends, p50 / p99 / longest, in ms | Writers' memory |
|---|--:|---|--:|
| Before | 36,007, and rising | 50 / 470 / 1,339 | 223 MB |
| After | 11,296 | 50 / 265 / 3,211 | 431 MB |

## The retention of `changes`, varied alone

[An earlier entry](keeping-up.md) suspected that rewrites under a short retention kept reads from ending. These runs alternated, on that same machine, with 20 million rows, one store node, one seed and 45 s of load.
They waited 130 s for unfinished calls. The benchmark's usual 20 s is less than a read may wait for its turn, and it also counts a refused read as one that never ended.

| Retention | Rows that upkeep wrote, MB | Its other writes, MB | Changes' p99, ms | Longest first read, s |
|---|---|---|---|---|
| 40 s | 711, 767, 796 | 1,192, 1,401, 1,393 | 346, 267, 1,305 | 1.2, 0.6, 27.2 |
| 600 s | 105, 102, 104 | 560, 557, 561 | 236, 571, 279 | 0.3, 2.7, 0.6 |

So the short retention makes upkeep write seven times the rows, as erasure within that retention demands. The waits followed the machine's other load as much. Every change and read of the six runs ended with its answer.

`tenfold-changes` ran for 30 s at each retention. Both saved all 90,000 commits, the last after 40 s and 20 s. Every read ended within 24 s, 1 and 30 of them with the relay's refusal.

**Runs of 60 s on 10 million rows collapsed,** before these changes and after them. Nearly nothing was saved from then on, and reads took up to 171 s or had not ended.
Upkeep was not the cause, since one of them never had over 54,000 unresolved keys. The errors were of connections: the one store node had too many, and the machine ran out of ports. That was not traced further, and is open. Nothing ran on 100 million rows.
