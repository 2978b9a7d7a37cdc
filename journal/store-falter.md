# Why the store's disk falters

**Problem.** With five nodes on one virtual disk, plain puts would take 700 ms and more from some moment in a run. With the store in memory they never did.
The suspects were the number of syncs, new files' metadata, discards, and the merges of the store's own index.

[runs/disk-watch.py](runs/disk-watch.py) shows the disk's counters, and who wrote and waited. These are runs of 30 s on a quiet machine of 32 cores, one each. Its file system is ext4 with no journal, and discards as it frees.

| | Large entries, MB | The log | Flushes | Merges | Flushes of the disk a second, while well | A put's p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| `tenfold-lake` | 7,891 | 1,366 | 1,235 | 4 | 1,100 to 1,800 | 383 |
| `tenfold` | 10,044 | 155 | 83 | 0 | 1,700 to 1,900 | 633 |
| `transactions` | 10,115 | 1,838 | 1,730 | 3 | 1,100 to 1,400 | 667 |

In each, a write went from under 2 ms to between 9 and 23 all at once, and the disk then took 220 to 290 MB a second, whatever was offered. Discards were near nothing in most of those seconds, and the syncs had been more frequent before.

So we left the store out. Eight threads wrote and synced files of 1 MiB, at 600 MB a second, for 36 s.

| The files | |
|---|---|
| The same 256, again and again | 600 MB a second throughout |
| New ones, each removed half a second later | 600 throughout, with 600 MB of discards a second |
| New ones that stay | A stumble after 6 GB, and from 17 GB on **283 to 317** |

**The disk takes about 280 MB a second of new bytes that stay.** Before that comes a cache of 3 to 17 GB, which we take to be its host's: a flush returns in 0.1 ms, and what is overwritten or discarded in time costs nothing.
Syncs, metadata, discards and merges are all innocent. Three replicas on one such disk can be given 93 MB a second for ever, and `tenfold` put 110.

Too many bytes explain a backlog, but not whose it is. An upload in parts keeps 64 chunks of 1 MiB on their way, and three copies of those take that disk 700 ms. Commits waited behind them.

| Option | |
|---|---|
| **Long uploads go one chunk at a time while other puts are slow** | Chosen. It makes the store no kinder: only they get slower |
| Smaller files from the writers | The better place, since every hop gains |
| The store compresses large entries | Not built. zstd saved 28% of packs and segments, at 300 MB a second a core, and the writers' change takes part of that |
| Long uploads also rest between chunks | Not built. Under 10 MB a second, a client sends them again |
| Use the log's files again | Not built. It is at most an eighth of the bytes |
| Nodes on one machine share their files | No. The three replicas would be one |

## What giving way gains

**This was timed on a model of that disk, and not on the disk itself.** In a patched build, all five nodes' large entries took turns at 280 MB a second.
The load was 100 puts of 600 KB a second on the profile `s3`, beside one upload after another of 16 parts of 8 MiB. Each figure is a run of 12 s, on twelve cores of a busy machine.

| Long uploads | The puts' p50, ms | Their p99 | The uploads, MB a second |
|---|---|---|---|
| Have up to 64 chunks on their way | 596, 636, 629 | 1,579, 1,580, 1,630 | 33 to 34 |
| Give way, of 16, as first built | 77, 76, 78 | 699, 530, 1,168 | 32 to 33 |
| **Give way, of 8, and so do chunks that already wait** | 71, 73, 71 | 308, 252, 216 | 32 to 33 |

The uploads lose nothing, as the disk is full either way. What is left of the p99 is probably the first burst, before any put has been slow.
It cannot help where commits alone bring over 93 MB a second, as in `transactions` they did. That takes fewer bytes, or a disk for each node.
