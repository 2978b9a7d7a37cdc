# The main job after the first fixes to 0.4.0

These are three alternate runs of `fa67e32f` and `79b8fbef`, on one machine of 32 cores that ran nothing else, with the store on its disk.
Each was `ledgerline-bench run WORKLOAD --duration SECONDS --set history.commits=20000 --set drain_s=5`. In each round of the three workloads, the cores waited for their host for 4 to 63 s, of about 1,200. The load average was not kept.
No run was void, and none left a commit unsaved.

| p99 in ms | `fa67e32f` | `79b8fbef` |
|---|---|---|
| `storm` for 15 s, appends | 145, 146, 133 | 135, 140, 126 |
| `corvid` for 15 s, appends | 184, 177, 211 | 211, **545**, 176 |
| Its transactions | 261, 315, 372 | 310, 592, 301 |
| `tenfold-lake` for 25 s, appends | 675, 332, 402 | 298, **1,753**, 297 |
| Its appends' median | 186, 131, 129 | 128, 120, 118 |
| Its transactions | 1,096, 515, 695 | 506, 2,394, 462 |

The two bad runs followed each other, and their medians were normal, so each had one stall and recovered. The store's disk has caused such stalls before, but these runs did not keep the store's own waits, so that is only a guess.
Three runs show no cost of the fixes, and cannot rule out a small one. The processor time of a round rose by 1.3%. Nothing here times Python, SQL, the catalog or the connectors, whose fixes are all untimed.
