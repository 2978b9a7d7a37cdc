# Where `tenfold`'s bytes go

**Problem.** `tenfold` appends 66 MB of files a second, and the one disk under the store's five nodes wrote 682. On the quiet machine its p99 was 2.4 to 3.1 s.

The store's counters give what was put, and the kernel's give what each of its threads wrote. These are MB a second, from seconds 5 to 23 of one run each.

| | Put before | Written before | Put after | Written after |
|---|--:|--:|--:|--:|
| Packs, in two copies | 132 | 396 | 133 | 209 |
| Compaction's output | 87 | 260 | 36 | 109 |
| Segments that won; that lost | 0.7; 2.6 | in the logs | 0.6; 2.5 | |
| Checkpoints | 1.1 | 3 | 1.1 | 3 |
| The Raft logs, with every body under 128 KiB | | 7.5 | | 5.2 |
| Those bodies again, and the keyspaces' merges | | 3.1 | | 2.7 |
| The file system's own blocks, and other work on the machine | | 14 | | 11 |
| **The disk** | | **682** | | **340** |

Packs, compaction and checkpoints share one pool of threads, whose total is split here by what was put. The file system has no journal.
So all that mattered was the second copy of each pack, and compaction.

| Option | Gain by itself | |
|---|---|---|
| **A repeated put is logged without its body** | 187 MB/s | Chosen |
| **A fast stream's merged files wait until they make a finished one** | Two rewrites in place of three, in the long run | Chosen |
| **Compaction writes appended rows with zstd** | About 100 MB/s over 30 s, for no more of upkeep's CPU | Chosen |
| **Large bodies are staged at the profile's 80 MB/s** | No bytes. Not timed alone | Chosen, as 128 MB went to three disks in one burst |
| Write mid-sized bodies once | 3 MB/s at most | Not built |
| The store compresses blocks of 32 KiB | 19 to 22% of such files, by the `zstd` command, for about a core | Not built |
| Merge tiny files straight into finished ones | One rewrite | Not built. Readers would face 6,000 tiny files a partition |
| Erasure coding, 2 + 1 within a shard | Half | Not built. One disk of three would no longer be enough to go on from |
| Erasure coding, 3 + 2 across five nodes | 44% | Not built. It needs its own repair, placement and cleanup, and gains users nothing |

## Repeats

The leader remembers each key's last put for a few seconds. A put with the same bytes, or a conditional one, goes into the log as a command with no body.
That is judged there as the put would be, so it gets the same 412 or 429, and otherwise renews the object's date and attributes. If the shard does not hold the bytes after all, the command does nothing, and the whole put follows under the same ticket.
It comes after the first in one log, so it cannot be acknowledged before that is synced. Each copy still draws its own delay.

Before it forwards a body of over 128 KiB, the node that took the request sends the leader only its digests. So the second copy of a pack mostly stays off the network between nodes too.

`--sync-delay` now holds back an entry's file as well as the log, so a test can look for the file on a majority of disks at each acknowledgement. It fails with [the old bug](store-write-once.md#runs) put back.
It would not notice a sync that is left out altogether, which takes a loss of power.

## On the quiet machine

These runs have the four chosen changes, and a history of 50,000 commits. All commits were saved. Waits are p99s in ms.

| | The whole call | Warm | First calls | After the start | The store's put |
|---|--:|--:|--:|--:|--:|
| 30 s | 416, 442 | 250, 405 | 516, 547 | 251, 407 | 154, 263 |
| 30 s, compacting with Snappy | 308, 1,661 | 307, 867 | 316, 2,019 | 311, 673 | 177, 271 |
| 75 s | 2,576 | 2,588 | 628 | 2,618 | 191 |

The host held back the processors for a fourteenth of their time in the first run of each pair, and for a sixth in the others.

**I took that disk for one of 372 MB/s, and it is not.** Paced writes of 900 MB/s were synced in 2 to 15 ms at the median, for 8 s. But at the end of two of these runs, its writes suddenly took 15 to 28 ms in place of one, at about 300 MB/s.
The host's cache had probably filled. The run of 75 s had no second over 640 until then. So a long run still needs a faster disk, or one for each node.

## What was left

| Where the tail was | Cause | Change |
|---|---|---|
| The first two seconds, in which 5,000 writers connect | The relay's two threads for sockets | As many as it has workers, up to four. On a busy machine, the worst second's p99 went from 1,080 and 1,629 to 426 and 468 |
| Seconds with a merge of 128 MB: 370 to 620 | Probably that it reads and encodes on every core at once | In the background it reads with an eighth of the threads. Not timed alone |
| Bursts of 1,250 commits, which are 4% of all: 250 to 295 | Not traced | None |

For the start I first blamed the limit on a prefix's requests, but the store refused none. Then I blamed the relay's admission queue, but calls waited there for under a millisecond.

## CPU

The profiles of the store and of the writers are flat. No part of the store takes over 8%, and a request in `fleet-tenth` costs about 300 µs. Allocation in the writers has no caller with over 1%. Three small changes were made, and none was timed alone:

- A node's heap has huge pages.
- A keyspace merges twelve flushes at a time, where it merged four. In `fleet-tenth` those merges wrote 38 MB/s and took 0.24 cores.
- A table with no floats makes one set of column writers for each commit, where it made two. Setting up took 6% of a writer's time.

In `fleet-tenth`, bodies of under 128 KiB are still written twice, which is a quarter of its 264 MB/s.

## With everything

These are of `616e5907` on the quiet machine, which also has other changes to the relay. They were not alternated with an older build. All commits were saved, and each run passed its check.

| | The whole call, p50 / p99 | Warm p99 | First calls' p99 | Dollars | Cores of the store; of writers |
|---|---|--:|--:|--:|---|
| `tenfold`, 30 s | 100 / 427 | 426 | 472 | 1.67 | 5.0; 3.4 |
| | 97 / 249 | 235 | 322 | 1.70 | 4.3; 3.1 |
| | 96 / 233 | 229 | 293 | 1.70 | 4.1; 3.0 |
| `tenfold-lake`, 20 s | 112 / 365 | 317 | 430 | 5.12 | 7.4; 4.1 |

The host held back the processors for 5%, 3% and 0.2% of their time in the three runs of `tenfold`. **It misses its warm limit of 200 in all three, and 320 in one.** Most seconds have a p99 of 140 to 180, and those with a burst 230 to 435.
