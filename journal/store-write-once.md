# The store writes large entries once

**Problem.** In `tenfold` the store's put had a p99 of 413 to 871 ms, against its profile's 160, with half the cores idle.

The disk's counters showed why. It was 95% busy. After the first six seconds it wrote 0.9 to 1.5 GB a second, read up to 190 MB, and discarded 300 to 870 MB.
The reads and discards fit the log's purges, which write anew whatever is still needed from its old files.

**The roofline.** With `dd`, that disk takes 1.3 GB a second into new blocks, and 0.84 if each MiB is synced. Five nodes share it.
Three replicas that each write a byte twice can so take at most 220 MB of objects a second, before any purge. Writing it once allows 430.

| Option | |
|---|---|
| Reuse the log's files | Not built. It saves the discards, and none of the bytes |
| Keep the log's files, and point into them | Not built. One file holds many shards and lifetimes, so freeing space would need a collector of its own |
| Send bodies beside Raft | Not built. It needs its own repair and re-replication |
| A file for each large entry, synced by the log's thread | Built first ("Write the store's large entries once"). It halved the bytes, but puts were slower: that thread was idle in 9% of samples |
| **The same, by a pool of threads, begun as the entry is appended** | Chosen |

An entry of 128 KiB or more goes to a file in its keyspace's folder. The log gets a stub once that file and its name are synced, and the keyspace later points into the same file.
Raft's messages are unchanged. A copy of a shard carries the bytes themselves, so it needs no files.

A file goes when the log on the disk is trimmed past it, no key points into it, the delete is flushed, and no older snapshot or copy is being read.
Each 32 KiB has a checksum, so a read of 25 KB from a pack fetches at most 64 KiB, where it fetched a MiB.

## Runs

Each row is one run of `tenfold` on a history of 20,000 commits. **Other work shared the machine and its disk, so bytes can be compared and waits cannot.**
The first row also lacks the other changes of that hour. The disk's figures are for the whole machine, once the load had settled.

| The store | Seconds | Load average | Written, MB/s | Put p50 / p99, ms | Appends' p99 after the start, ms |
|---|--:|--:|---|---|--:|
| Before | 20 | 16 | 930 to 1,525 | 53 / 434 | 819 |
| Files synced in turn | 20 | 127 | 445 to 697 | 70 / 786 | 1,420 |
| | 20 | 93 | | 73 / 2,263 | 5,307 |
| Files synced side by side | 20 | 124, with the store's own tests running | | 48 / 1,111 | 6,770 |
| | 16 | 212 | | 45 / 126 | 420 |
| | 22 | 321 | | 48 / 170 | 565 |

On a quiet machine, one build ran without and with the change. In `tenfold` the put's p99 went from 2,953 ms to 1,070, and the store from 7.9 cores to 5.0.
`tenfold-lake` went from 2,636 commits unsaved to none.

**Every run with the pool had a bug, and none has been repeated since.** When the log's thread merged two writes, it waited only for the first one's files.
So a put could be acknowledged before it was synced, which may flatter these figures. A node that read such a file too soon took its folder for damaged, which may explain the worst of them.
It was found in the profile of a run that gave no result, where three nodes had restarted.

The store's black-box check had passed on that build through all 19 faults, even with objects of 1.5 MB made 3% of its writes. It cuts no power, and a node that repairs itself gives no wrong answer.

## What is left

The store then took 4.4 to 5.2 cores, and its profile was flat: 19% switching and waking threads, 6% MD5, 3% SHA-256, 2% checksums, and 9% copies.
A body of under 128 KiB is still written twice. At 400 MB of objects a second, three replicas write 1.2 GB, which needs several such disks.
