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
