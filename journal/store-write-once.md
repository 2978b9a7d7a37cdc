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
