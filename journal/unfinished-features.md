# Features that were built, and left out

Commit `1e6a1d0` holds about 32,000 lines of work on top of `9bf93ca`. The next commit restores the tree of `9bf93ca`, and only fixes have followed.
Each part was untrue or unmeasured somewhere, and no outside check had seen it. Figures are from single runs, unless it says otherwise.

| Built | Measured | Wrong with it |
|---|---|---|
| Readers that keep up with changes by key | On 100 million rows, a p99 of 149 ms over 248 s and 307 over 70 s; a scan at 1.6 times its time at rest | Plans collapsed, as did ten times the load, and reads with no maintainer |
| Segments that carry small files; subscribers | `storm` had a p99 of 138 to 159 ms for the whole call, in three runs | `tenfold` rose to 5 s and a relay's ceiling halved, for causes unknown. Subscribers had a p99 of over 1 s, and one run of three collapsed |
| Reads through a relay; quicker failover | A new reader made 3 requests, and failover took 0.2 to 0.4 s | An old pulse could refuse a reader. Overloaded failover took up to 3.4 s |
| Caches, clustering, and SQL that spills | TPC-H at 0.9 to 1.7 times DuckLake's time | A sorted compaction still took 1.8 GB |
| Engines' delete files, Iceberg's version 3, Flink and Kafka Connect, views | They ran with the real engines. 50 of the compatibility kit's 106 tests passed | Never run under faults. Spark's `UPDATE` gave up on a busy table |
| Adopting other formats' tables, backups, undrop, rights by table | Adopting 100,000 files took 12 to 69 s in a debug build | Time travel over an overwritten adopted file gave the new rows. Two claims on nested folders could both win. A backup's cut once broke P7 |

Its full runs on 11 machines lost no commit, but both failed on the rate, and 9 of 120,100 seeds of the simulation failed. One test was loosened for it.
The faults that it shares with `9bf93ca` are in [bugs/](bugs/).
