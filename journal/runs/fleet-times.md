# The tables of `fleet`, in full

These are what `ledgerline-bench times` printed. [where-the-time-goes.md](../where-the-time-goes.md) has the machines, and what follows from them.
Each machine's traffic passes a tunnel on that machine, so what a client took in and what it sent are both shown as the greater of the two. A copy of a long get that is broken off, because another has won, counts as failed.

## `14423e6d`: `fleet duration_s=60 history.commits=50000 streams.writers=15000 streams.rate=10000 analysts.people=30000 analysts.rate=12000 drain_s=20 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 9646 | 976 | never | never | 11945 | 3234 | 7831 | never |
| 5 | 10383 | 728 | never | never | 11097 | 2779 | never | never |
| 10 | 9604 | 389 | never | never | 10152 | 2408 | never | never |
| 15 | 10381 | 1116 | never | never | 9616 | 1161 | never | never |
| 20 | 9610 | 243 | never | never | 9303 | 727 | never | never |
| 25 | 10397 | 72 | never | never | 9212 | 1148 | never | never |
| 30 | 9620 | 2.4 | never | never | 9189 | 139 | never | never |
| 35 | 10348 | 0.8 | never | never | 9170 | 9.4 | never | never |
| 40 | 9624 | 0.8 | never | never | 9209 | 73 | never | never |
| 45 | 10383 | 19 | never | never | 9150 | 264 | never | never |
| 50 | 9604 | 11 | never | never | 9211 | 572 | never | never |
| 55 | 10397 | 5.8 | never | never | 9169 | 282 | never | never |
| 60 | 0 | 10 |  |  | 0 | 214 |  |  |
| 65 | 0 | 15 |  |  | 0 | 168 |  |  |
| 70 | 0 | 21 |  |  | 0 | 40 |  |  |
| 75 | 0 | 27 |  |  | 0 | 119 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | never | never | never | 31 |
| The rest | 60 | never | never | never | 29 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 346318, and 328417 never ended | never | never | never | | |
| behind its caller's last | 0 | 7646 | 64154 | 26 | 89 |
| open | 1251 | 6166 | 13365 | 20 | 8.0 |
| prove | 106 | 307 | 2799 | 1.7 | 0.1 |
| commit or plan | 4834 | 13922 | 20554 | 52 | 2.7 |
| **First read:** 375157, and 314428 never ended | never | never | never | | |
| behind its caller's last | 0 | 19551 | 53611 | 54 | 78 |
| open | 2747 | 10656 | 38063 | 41 | 22 |
| commit or plan | 21 | 1668 | 5134 | 4.6 | 0.6 |
| **Transaction:** 60043, and 59967 never ended | never | never | never | | |
| behind its caller's last | 0 | 0 | 3198 | 0.5 | 0 |
| open | 664 | 1832 | 3269 | 7.0 | 4.5 |
| prove | 147 | 417 | 4277 | 2.0 | 0.9 |
| commit or plan | 12374 | 16325 | 46259 | 90 | 95 |
| **Warm commit, hottest table:** 106930, and 106827 never ended | never | never | never | | |
| behind its caller's last | 493 | 6831 | 7859 | 16 | 0.2 |
| commit or plan | 9863 | 16421 | 20635 | 84 | 100 |
| **Warm commit, other tables:** 86698, and 86593 never ended | never | never | never | | |
| behind its caller's last | 2178 | 12752 | 14974 | 36 | 79 |
| commit or plan | 7824 | 16150 | 17794 | 63 | 21 |
| **Warm read:** 206956, and 201001 never ended | never | never | never | | |
| behind its caller's last | 5870 | 39213 | 54177 | 67 | 73 |
| open | 2267 | 15496 | 38261 | 30 | 26 |
| commit or plan | 23 | 1443 | 5074 | 2.5 | 0.3 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 58 | 56 |
| Transaction | 10 | 10 |
| Warm commit, hottest table | 18 | 18 |
| Warm commit, other tables | 14 | 15 |
| To the hottest table | 30 | 31 |
| Due in the start | 8.0 | 5.2 |
| Due in second 55 | 2.0 | 2.1 |
| Due in second 25 | 2.0 | 2.0 |
| Due in second 15 | 2.0 | 2.0 |
| From machine 39 | 3.1 | 3.2 |
| From machine 34 | 3.1 | 3.1 |
| From machine 27 | 3.1 | 3.1 |

The processes until 80 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 16 | 10 | 12 | 0.3 | 1.6 | 115640 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 25 |
| relays | 12 | 10 | 5.4 | 8.5 | 1.8 | 0 | 69830 |
| store | 48 | 21 | 15 | 44 | 1.7 | 198 | 158194 |
| subscribers | 128 | 0.6 | 0.4 | 2.8 | 0 | 0 | 4490 |
| upkeep | 8 | 0.6 | 0.2 | 1.2 | 0.1 | 0 | 3614 |
| writers | 128 | 13 | 5.2 | 13 | 0.2 | 0.1 | 78571 |

The machines until 80 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 11 | 5.6 | 12 | 21 | 0 | 50 | 5.8 | 9.5 | 36 | 0.3 | 0 | 0 |
| machine 3 | 15 | 7.3 | 12 | 30 | 0 | 36 | 9.9 | 28 | 49 | 0.6 | 0 | 0 |
| **store:** the mean of 48 | 11 | 7.9 | 21 | 16 | 0.8 | 44 | 18 | 27 | 27 | 0.1 | 4.8 | 9.1 |
| machine 59 | 17 | 26 | 33 | 13 | 0.3 | 10 | 20 | 174 | 44 | 0.2 | 5.7 | 7.7 |
| machine 88 | 12 | 5.9 | 22 | 11 | 0.9 | 49 | 22 | 22 | 25 | 0 | 8.0 | 9.5 |
| machine 60 | 14 | 29 | 32 | 9.7 | 0.6 | 14 | 15 | 269 | 47 | 0.2 | 9.4 | 7.6 |
| **writers:** the mean of 32 | 16 | 8.4 | 11 | 17 | 0 | 48 | 9.5 | 9.5 | 19 | 0.7 | 0.1 | 0 |
| machine 39 | 15 | 10.0 | 1.3 | 55 | 0 | 20 | 7.6 | 7.6 | 16 | 0.9 | 0 | 0 |
| machine 29 | 16 | 8.1 | 13 | 8.6 | 0 | 55 | 11 | 11 | 20 | 0.6 | 0 | 0 |

The requests to the store, copies included: 83120 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 986 | 8488 | 57 | 879 |
| analysts | get lake/end | 552 | 125 | 0 | 232 |
| analysts | get lake/ends | 348 | 764 | 0 | 29 |
| analysts | get lake/floor | 202 | 137 | 0.2 | 2.7 |
| analysts | get lake/hint | 241 | 1037 | 0 | 93 |
| analysts | get lake/labels | 1299 | 278 | 0.2 | 138 |
| analysts | get lake/log | 4436 | 1062 | 5.4 | 503 |
| analysts | get lake/passes | 5517 | 269 | 0 | 1914 |
| analysts | get lake/permits | 1235 | 174 | 0 | 367 |
| analysts | get lake/probes | 314 | 185 | 0 | 5.6 |
| analysts | get lake/relays | 1164 | 263 | 0.5 | 612 |
| analysts | get lake/rosters | 2595 | 184 | 2.5 | 96 |
| analysts | get tables/checkpoints | 286 | 199 | 1.3 | 6.7 |
| analysts | get tables/end | 524 | 304 | 0 | 20 |
| analysts | get tables/ends | 1262 | 662 | 0 | 92 |
| analysts | get tables/floor | 522 | 479 | 0 | 28 |
| analysts | get tables/hint | 537 | 388 | 34 | 22 |
| analysts | get tables/log | 11255 | 725 | 79 | 903 |
| analysts | get tables/permits | 1987 | 301 | 0 | 73 |
| relays | get lake/checkpoints | 1.2 | 3018 | 1.5 | 0.8 |
| relays | get lake/ends, for readers | 356 | 88 | 0 | 3.4 |
| relays | get lake/log | 706 | 1371 | 0.8 | 134 |
| relays | get lake/log, for readers | 211 | 877 | 0.1 | 23 |
| relays | get lake/passes | 1284 | 525 | 0 | 209 |
| relays | get lake/probes | 292 | 78 | 0 | 3.3 |
| relays | get tables/end | 1134 | 366 | 0 | 56 |
| relays | get tables/end, for readers | 1695 | 349 | 0.1 | 65 |
| relays | get tables/ends | 763 | 841 | 0 | 79 |
| relays | get tables/ends, for readers | 2061 | 554 | 0 | 129 |
| relays | get tables/floor | 535 | 368 | 0 | 21 |
| relays | get tables/floor, for readers | 1663 | 299 | 0 | 51 |
| relays | get tables/hint | 2086 | 58 | 0 | 7.5 |
| relays | get tables/hint, for readers | 193 | 652 | 0 | 14 |
| relays | get tables/inbox | 868 | 323 | 2.0 | 36 |
| relays | get tables/log | 2774 | 616 | 2.6 | 213 |
| relays | get tables/log, for readers | 3962 | 606 | 3.0 | 283 |
| relays | get tables/permits | 1379 | 558 | 0 | 94 |
| relays | get tables/permits, for readers | 309 | 730 | 0 | 27 |
| relays | put tables/ends | 230 | 519 | 0 | 8.1 |
| relays | put tables/inbox | 136 | 392 | 27 | 11 |
| relays | put tables/log | 428 | 528 | 14 | 15 |
| relays | put tables/packs | 21 | 862 | 11 | 0.6 |
| relays | put tables/permits | 176 | 341 | 0 | 3.1 |
| relays | put tables/permits, for readers | 188 | 501 | 0 | 7.0 |
| subscribers | get tables/log | 106 | 1009 | 1.3 | 11 |
| subscribers | get tables/packs | 10.0 | 1236 | 2.8 | 1.8 |
| upkeep | get tables/end | 346 | 443 | 0 | 15 |
| upkeep | get tables/ends | 378 | 467 | 0 | 18 |
| upkeep | get tables/floor | 379 | 426 | 0 | 17 |
| upkeep | get tables/hint | 334 | 530 | 0 | 18 |
| upkeep | get tables/log | 1178 | 492 | 1.2 | 61 |
| writers | get lake/checkpoints | 328 | 8648 | 3.9 | 314 |
| writers | get lake/labels | 715 | 223 | 0 | 36 |
| writers | get lake/log | 921 | 1420 | 1.2 | 144 |
| writers | get lake/passes | 3413 | 271 | 0 | 971 |
| writers | get lake/permits | 405 | 143 | 0 | 84 |
| writers | get lake/probes | 206 | 170 | 0 | 5.0 |
| writers | get lake/relays | 443 | 148 | 0.3 | 188 |
| writers | get lake/rosters | 1218 | 140 | 1.2 | 25 |
| writers | get tables/end | 637 | 184 | 0 | 13 |
| writers | get tables/ends | 367 | 830 | 0 | 34 |
| writers | get tables/floor | 178 | 310 | 0 | 5.4 |
| writers | get tables/hint | 255 | 731 | 8.0 | 23 |
| writers | get tables/inbox | 1590 | 925 | 2.4 | 167 |
| writers | get tables/log | 5101 | 1294 | 31 | 785 |
| writers | get tables/permits | 918 | 248 | 0 | 23 |
| writers | put lake/passes | 657 | 341 | 0 | 10 |
| writers | put tables/data | 0.5 | 1471 | 4.5 | 0 |
| writers | put tables/inbox | 138 | 466 | 1.4 | 7.7 |
| writers | put tables/packs | 2.4 | 681 | 1.3 | 0.1 |
| writers | put tables/permits | 2012 | 615 | 0 | 106 |

## `14423e6d`: `fleet duration_s=30 history.commits=50000 streams.writers=3000 streams.rate=2000 analysts.people=6000 analysts.rate=2400 drain_s=5 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 1984 | 1341 | 816 | 1805 | 2402 | 2058 | 405 | 972 |
| 3 | 2022 | 1948 | 840 | 2344 | 2409 | 2217 | 412 | 1314 |
| 6 | 1994 | 2157 | 902 | 5891 | 2396 | 2645 | 387 | 1025 |
| 9 | 1999 | 1208 | 2277 | 7001 | 2391 | 2343 | 310 | 1072 |
| 12 | 1857 | 1372 | 2788 | 7841 | 2388 | 2492 | 366 | 1539 |
| 15 | 2128 | 2056 | 2824 | 8813 | 2405 | 2330 | 322 | 1081 |
| 18 | 1989 | 1682 | 2413 | 8928 | 2412 | 2476 | 276 | 988 |
| 21 | 1983 | 2046 | 2885 | 8292 | 2408 | 2265 | 426 | 1650 |
| 24 | 2021 | 2062 | 2643 | 6568 | 2417 | 2543 | 271 | 1448 |
| 27 | 1999 | 2353 | 1805 | 4572 | 2397 | 2251 | 277 | 1114 |
| 30 | 0 | 1745 |  |  | 0 | 407 |  |  |
| 33 | 0 | 6.7 |  |  | 0 | 0 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 6.74 | 7.23 | 7.26 | 42 |
| The rest | 30 | 32.89 | 33.39 | 33.81 | 27 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 37654, and 0 never ended | 1587 | 4291 | 7354 | | |
| behind its caller's last | 111 | 3024 | 6038 | 46 | 82 |
| open | 231 | 480 | 954 | 13 | 3.6 |
| prove | 20 | 91 | 202 | 1.8 | 0.7 |
| commit or plan | 645 | 1770 | 2475 | 39 | 14 |
| **First read:** 52493, and 0 never ended | 381 | 750 | 1370 | | |
| behind its process | 1.3 | 3.4 | 17 | 0.5 | 0.3 |
| open | 338 | 677 | 1267 | 90 | 88 |
| commit or plan | 7.6 | 136 | 333 | 9.4 | 11 |
| computing, within those | 2.7 | 11 | 32 | 1.1 | 0.8 |
| **Transaction:** 5897, and 0 never ended | 2998 | 5973 | 8880 | | |
| behind its caller's last | 287 | 3252 | 6225 | 31 | 67 |
| open | 364 | 709 | 1321 | 12 | 4.7 |
| prove | 78 | 140 | 461 | 2.7 | 1.0 |
| commit or plan | 1439 | 3726 | 5249 | 54 | 28 |
| computing, within those | 4.4 | 8.2 | 21 | 0.2 | 0.1 |
| **Warm commit, hottest table:** 9749, and 0 never ended | 1828 | 4506 | 7231 | | |
| behind its caller's last | 586 | 3451 | 6307 | 55 | 88 |
| commit or plan | 838 | 1684 | 2324 | 45 | 12 |
| **Warm commit, other tables:** 6627, and 0 never ended | 2203 | 4933 | 7577 | | |
| behind its caller's last | 845 | 3803 | 6570 | 55 | 86 |
| commit or plan | 1036 | 2019 | 2638 | 45 | 14 |
| **Warm read:** 19586, and 0 never ended | 265 | 542 | 1040 | | |
| behind its caller's last | 0 | 0 | 0 | 0.1 | 0.5 |
| behind its process | 1.3 | 3.4 | 17 | 0.7 | 0.2 |
| open | 236 | 481 | 988 | 89 | 92 |
| commit or plan | 13 | 76 | 318 | 10 | 7.6 |
| computing, within those | 7.2 | 19 | 44 | 3.1 | 0.9 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 63 | 52 |
| Transaction | 9.8 | 25 |
| Warm commit, hottest table | 16 | 12 |
| Warm commit, other tables | 11 | 11 |
| To the hottest table | 30 | 33 |
| Due in the start | 16 | 0 |
| Due in second 21 | 3.3 | 13 |
| Due in second 17 | 3.4 | 11 |
| Due in second 18 | 3.3 | 10 |
| From machine 34 | 3.2 | 6.3 |
| From machine 43 | 3.2 | 6.2 |
| From machine 27 | 3.2 | 5.8 |

The processes until 33 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 13 | 4.1 | 4.4 | 0.2 | 0.7 | 9787 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 16 |
| relays | 12 | 9.8 | 5.3 | 7.5 | 2.0 | 0 | 8448 |
| store | 48 | 19 | 16 | 45 | 1.0 | 453 | 19187 |
| subscribers | 128 | 1.5 | 0.6 | 1.2 | 0.2 | 0.3 | 1176 |
| upkeep | 8 | 2.4 | 0.8 | 3.2 | 0.9 | 0 | 1740 |
| writers | 128 | 7.2 | 2.7 | 4.1 | 0.1 | 0.4 | 5544 |

The machines until 33 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 10 | 5.6 | 12 | 25 | 0 | 48 | 13 | 39 | 34 | 0.1 | 0 | 0 |
| machine 3 | 9.3 | 5.6 | 6.8 | 45 | 0 | 33 | 6.2 | 18 | 25 | 0.2 | 0 | 0 |
| machine 10 | 17 | 8.2 | 18 | 18 | 0 | 40 | 49 | 213 | 58 | 0.1 | 0 | 0 |
| **store:** the mean of 48 | 9.8 | 8.2 | 20 | 20 | 1.8 | 40 | 14 | 15 | 26 | 0 | 11 | 20 |
| machine 74 | 9.0 | 8.7 | 4.3 | 62 | 1.8 | 14 | 12 | 12 | 16 | 0.3 | 9.4 | 35 |
| machine 49 | 11 | 7.8 | 27 | 13 | 1.8 | 38 | 20 | 20 | 32 | 0 | 11 | 17 |
| **writers:** the mean of 32 | 13 | 4.3 | 8.6 | 15 | 0 | 59 | 13 | 13 | 11 | 0 | 0.1 | 0 |
| machine 28 | 14 | 6.9 | 6.6 | 41 | 0 | 32 | 25 | 25 | 15 | 0.1 | 0.1 | 0 |
| machine 27 | 29 | 8.3 | 13 | 14 | 0 | 36 | 40 | 40 | 17 | 0 | 0 | 0 |

The requests to the store, copies included: 65864 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 1351 | 44 | 0.5 | 0 |
| analysts | get lake/passes | 2541 | 45 | 0 | 0 |
| analysts | get lake/permits | 389 | 37 | 0 | 0 |
| analysts | get lake/relays | 474 | 43 | 0.5 | 0 |
| analysts | get lake/rosters | 687 | 44 | 0.7 | 0 |
| analysts | get tables/permits | 2019 | 42 | 0 | 0 |
| relays | get lake/checkpoints | 1.7 | 111 | 3.1 | 0.8 |
| relays | get lake/end, for readers | 306 | 40 | 0 | 0 |
| relays | get lake/ends | 263 | 43 | 0 | 0 |
| relays | get lake/ends, for readers | 1022 | 45 | 0 | 0 |
| relays | get lake/floor, for readers | 301 | 44 | 0 | 0 |
| relays | get lake/log | 794 | 41 | 0.9 | 0 |
| relays | get lake/log, for readers | 2511 | 49 | 3.8 | 0 |
| relays | get lake/passes | 1429 | 48 | 0 | 0 |
| relays | get tables/checkpoints, for readers | 160 | 48 | 2.5 | 0 |
| relays | get tables/end | 1066 | 48 | 0 | 0 |
| relays | get tables/end, for readers | 2020 | 45 | 0.1 | 0 |
| relays | get tables/ends | 1148 | 48 | 0 | 0 |
| relays | get tables/ends, for readers | 2151 | 44 | 0 | 0 |
| relays | get tables/floor | 1425 | 45 | 0 | 0 |
| relays | get tables/floor, for readers | 2147 | 44 | 0 | 0 |
| relays | get tables/hint | 3956 | 31 | 0 | 0 |
| relays | get tables/hint, for readers | 155 | 47 | 0 | 0 |
| relays | get tables/inbox | 145 | 46 | 1.1 | 0.1 |
| relays | get tables/log | 6444 | 52 | 7.7 | 0.1 |
| relays | get tables/log, for readers | 4786 | 52 | 5.5 | 1.6 |
| relays | get tables/packs, for readers | 41 | 107 | 16 | 9.2 |
| relays | get tables/permits | 2703 | 49 | 0 | 0 |
| relays | get tables/permits, for readers | 190 | 48 | 0 | 0 |
| relays | put lake/passes | 288 | 83 | 0 | 0 |
| relays | put lake/passes, for readers | 227 | 84 | 0 | 0 |
| relays | put tables/ends | 876 | 77 | 0.1 | 0 |
| relays | put tables/log | 3102 | 87 | 112 | 0.1 |
| relays | put tables/packs | 39 | 170 | 19 | 0.1 |
| relays | put tables/permits | 444 | 78 | 0 | 0 |
| relays | put tables/permits, for readers | 151 | 79 | 0 | 0 |
| subscribers | get tables/data | 18 | 214 | 53 | 0 |
| subscribers | get tables/log | 77 | 57 | 7.6 | 0.2 |
| subscribers | get tables/packs | 231 | 53 | 36 | 1.1 |
| upkeep | get lake/checkpoints | 0.6 | 104 | 1.1 | 0.3 |
| upkeep | get lake/log | 266 | 42 | 0.5 | 0 |
| upkeep | get tables/end | 792 | 42 | 0 | 0 |
| upkeep | get tables/ends | 1028 | 41 | 0 | 0 |
| upkeep | get tables/floor | 1040 | 40 | 0 | 0 |
| upkeep | get tables/hint | 760 | 41 | 0 | 0 |
| upkeep | get tables/log | 3961 | 45 | 25 | 1.5 |
| upkeep | get tables/packs | 394 | 77 | 17 | 0.5 |
| upkeep | put tables/data | 6.0 | 241 | 14 | 0 |
| writers | get lake/labels | 335 | 55 | 0 | 0 |
| writers | get lake/passes | 1728 | 46 | 0 | 0 |
| writers | get lake/permits | 258 | 40 | 0 | 0 |
| writers | get lake/relays | 217 | 46 | 0.2 | 0 |
| writers | get lake/rosters | 333 | 46 | 0.3 | 0 |
| writers | get tables/permits | 2154 | 46 | 0 | 0 |
| writers | put lake/passes | 401 | 73 | 0 | 0 |
| writers | put lake/permits | 154 | 74 | 0 | 0 |
| writers | put tables/data | 1.6 | 460 | 16 | 0 |
| writers | put tables/permits | 2765 | 79 | 0 | 0 |

## `14423e6d`: `fleet duration_s=30 history.commits=50000 streams.writers=1500 streams.rate=1000 analysts.people=3000 analysts.rate=1200 drain_s=5 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 987 | 578 | 1101 | 7824 | 1193 | 1040 | 406 | 1087 |
| 3 | 1020 | 395 | 3176 | 9040 | 1206 | 915 | 681 | 2581 |
| 6 | 997 | 1121 | 2485 | 8594 | 1199 | 1513 | 274 | 931 |
| 9 | 997 | 952 | 2491 | 8241 | 1203 | 1169 | 267 | 1735 |
| 12 | 930 | 1111 | 1705 | 6934 | 1190 | 1229 | 340 | 1243 |
| 15 | 1059 | 1216 | 1132 | 5452 | 1204 | 1210 | 264 | 1080 |
| 18 | 1003 | 1282 | 826 | 3621 | 1202 | 1209 | 248 | 925 |
| 21 | 984 | 1185 | 466 | 1698 | 1208 | 1244 | 197 | 660 |
| 24 | 1014 | 1028 | 382 | 1098 | 1210 | 1210 | 174 | 587 |
| 27 | 1005 | 986 | 362 | 1182 | 1203 | 1185 | 168 | 662 |
| 30 | 0 | 144 |  |  | 0 | 94 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 12.03 | 13.55 | 16.03 | 13 |
| The rest | 30 | 30.48 | 30.78 | 30.92 | 36 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 18854, and 0 never ended | 958 | 3853 | 7040 | | |
| behind its caller's last | 0 | 2683 | 6195 | 46 | 87 |
| open | 213 | 474 | 1055 | 16 | 4.2 |
| prove | 0 | 93 | 184 | 2.2 | 0.6 |
| commit or plan | 348 | 1329 | 3464 | 36 | 8.0 |
| computing, within those | 1.4 | 2.8 | 8.3 | 0.1 | 0 |
| **First read:** 26265, and 0 never ended | 327 | 768 | 1738 | | |
| behind its caller's last | 0 | 0 | 0 | 0.6 | 2.8 |
| behind its process | 1.4 | 3.4 | 17 | 0.5 | 0.1 |
| open | 280 | 699 | 1604 | 90 | 85 |
| commit or plan | 4.6 | 132 | 314 | 9.0 | 12 |
| computing, within those | 2.2 | 7.3 | 23 | 0.9 | 0.3 |
| **Transaction:** 2978, and 0 never ended | 2516 | 6348 | 9070 | | |
| behind its caller's last | 0 | 2809 | 6214 | 25 | 63 |
| open | 350 | 716 | 1649 | 13 | 5.4 |
| prove | 79 | 144 | 346 | 2.9 | 1.0 |
| commit or plan | 1540 | 3955 | 6936 | 59 | 30 |
| computing, within those | 4.6 | 9.4 | 21 | 0.2 | 0.1 |
| **Warm commit, hottest table:** 4815, and 0 never ended | 626 | 3877 | 7179 | | |
| behind its caller's last | 0 | 3089 | 6378 | 60 | 89 |
| commit or plan | 439 | 1078 | 1892 | 40 | 11 |
| **Warm commit, other tables:** 3342, and 0 never ended | 582 | 3751 | 7131 | | |
| behind its caller's last | 0 | 2825 | 6317 | 57 | 90 |
| commit or plan | 467 | 1076 | 2150 | 43 | 9.5 |
| **Warm read:** 9789, and 0 never ended | 162 | 345 | 987 | | |
| behind its caller's last | 0 | 0 | 0 | 0.7 | 5.5 |
| behind its process | 1.3 | 2.9 | 13 | 0.9 | 0.1 |
| open | 142 | 304 | 924 | 89 | 91 |
| commit or plan | 7.1 | 49 | 212 | 9.9 | 3.6 |
| computing, within those | 3.5 | 11 | 34 | 2.7 | 0.3 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 63 | 39 |
| Transaction | 9.9 | 45 |
| Warm commit, hottest table | 16 | 10 |
| Warm commit, other tables | 11 | 5.7 |
| To the hottest table | 30 | 51 |
| Due in the start | 16 | 32 |
| Due in second 5 | 4.1 | 20 |
| Due in second 6 | 3.3 | 11 |
| Due in second 7 | 3.3 | 10 |
| From machine 39 | 3.1 | 15 |
| From machine 30 | 3.2 | 8.7 |
| From machine 13 | 3.2 | 6.7 |

The processes until 31 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 5.1 | 2.2 | 2.0 | 0.1 | 0.4 | 7488 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 21 |
| relays | 12 | 6.5 | 4.1 | 3.6 | 1.2 | 0 | 10896 |
| store | 48 | 14 | 13 | 30 | 0.8 | 263 | 27947 |
| subscribers | 128 | 1.0 | 0.6 | 0.6 | 0.1 | 0.2 | 1595 |
| upkeep | 8 | 1.9 | 0.7 | 1.3 | 0.5 | 0 | 2629 |
| writers | 128 | 4.0 | 2.0 | 2.1 | 0.1 | 0.2 | 6147 |

The machines until 31 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 6.8 | 4.3 | 10.0 | 22 | 0 | 57 | 6.5 | 17 | 22 | 0.1 | 0 | 0.1 |
| machine 7 | 5.6 | 4.7 | 3.3 | 63 | 0 | 24 | 3.6 | 6.0 | 17 | 0.5 | 0 | 0.3 |
| machine 11 | 9.2 | 4.9 | 13 | 0.5 | 0 | 72 | 16 | 100 | 34 | 0 | 0 | 0.1 |
| **store:** the mean of 48 | 7.4 | 6.8 | 16 | 23 | 1.4 | 45 | 7.0 | 7.3 | 19 | 0 | 6.4 | 16 |
| machine 74 | 7.1 | 8.2 | 0.3 | 69 | 2.0 | 14 | 7.7 | 7.7 | 12 | 0.3 | 6.1 | 39 |
| machine 73 | 8.5 | 6.7 | 19 | 4.4 | 1.1 | 61 | 9.0 | 9.0 | 23 | 0 | 7.1 | 9.0 |
| machine 54 | 8.0 | 7.3 | 16 | 25 | 1.4 | 42 | 7.8 | 14 | 18 | 0 | 7.0 | 17 |
| **writers:** the mean of 32 | 6.2 | 2.8 | 7.2 | 18 | 0 | 65 | 5.5 | 5.5 | 6.5 | 0 | 0 | 0 |
| machine 28 | 7.7 | 5.2 | 5.2 | 49 | 0 | 33 | 11 | 11 | 9.4 | 0.1 | 0 | 0 |
| machine 31 | 11 | 3.4 | 9.5 | 6.1 | 0 | 70 | 21 | 21 | 11 | 0 | 0 | 0 |

The requests to the store, copies included: 45309 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 685 | 44 | 0.2 | 0 |
| analysts | get lake/passes | 1323 | 47 | 0 | 0 |
| analysts | get lake/permits | 200 | 44 | 0 | 0 |
| analysts | get lake/relays | 241 | 48 | 0.2 | 0 |
| analysts | get lake/rosters | 356 | 58 | 0.4 | 0 |
| analysts | get tables/permits | 1007 | 42 | 0 | 0 |
| relays | get lake/checkpoints | 1.7 | 187 | 3.3 | 0.8 |
| relays | get lake/end, for readers | 210 | 39 | 0 | 0 |
| relays | get lake/ends | 198 | 42 | 0 | 0 |
| relays | get lake/ends, for readers | 683 | 43 | 0 | 0 |
| relays | get lake/floor, for readers | 204 | 42 | 0 | 0 |
| relays | get lake/log | 576 | 46 | 0.3 | 0 |
| relays | get lake/log, for readers | 1884 | 55 | 1.2 | 0 |
| relays | get lake/passes | 832 | 47 | 0 | 0 |
| relays | get tables/checkpoints, for readers | 104 | 44 | 1.2 | 0 |
| relays | get tables/end | 705 | 46 | 0 | 0 |
| relays | get tables/end, for readers | 1786 | 44 | 0.1 | 0 |
| relays | get tables/ends | 767 | 47 | 0 | 0 |
| relays | get tables/ends, for readers | 1852 | 44 | 0 | 0 |
| relays | get tables/floor | 999 | 45 | 0 | 0 |
| relays | get tables/floor, for readers | 1900 | 43 | 0 | 0 |
| relays | get tables/hint | 4152 | 33 | 0 | 0 |
| relays | get tables/hint, for readers | 98 | 46 | 0 | 0 |
| relays | get tables/log | 4178 | 49 | 3.0 | 0 |
| relays | get tables/log, for readers | 3508 | 49 | 4.2 | 1.1 |
| relays | get tables/packs, for readers | 8.2 | 96 | 2.8 | 1.9 |
| relays | get tables/permits | 1417 | 46 | 0 | 0 |
| relays | get tables/permits, for readers | 119 | 46 | 0 | 0 |
| relays | put lake/passes | 260 | 75 | 0 | 0 |
| relays | put lake/passes, for readers | 223 | 76 | 0 | 0 |
| relays | put tables/ends | 514 | 74 | 0 | 0 |
| relays | put tables/log | 1341 | 86 | 49 | 0 |
| relays | put tables/packs | 7.3 | 215 | 3.4 | 0 |
| relays | put tables/permits | 296 | 75 | 0 | 0 |
| relays | put tables/permits, for readers | 94 | 76 | 0 | 0 |
| subscribers | get lake/rosters | 115 | 57 | 0.1 | 0 |
| subscribers | get tables/data | 5.9 | 193 | 17 | 0.1 |
| upkeep | get lake/checkpoints | 0.6 | 168 | 1.3 | 0.3 |
| upkeep | get lake/log | 221 | 46 | 0.2 | 0 |
| upkeep | get tables/end | 784 | 41 | 0 | 0 |
| upkeep | get tables/ends | 980 | 41 | 0 | 0 |
| upkeep | get tables/floor | 1059 | 40 | 0 | 0 |
| upkeep | get tables/hint | 755 | 42 | 0 | 0 |
| upkeep | get tables/log | 3458 | 44 | 19 | 1.2 |
| upkeep | get tables/packs | 81 | 64 | 3.6 | 0.3 |
| upkeep | put tables/data | 2.8 | 210 | 6.7 | 0 |
| writers | get lake/labels | 175 | 55 | 0 | 0 |
| writers | get lake/passes | 877 | 49 | 0 | 0 |
| writers | get lake/permits | 138 | 49 | 0 | 0 |
| writers | get lake/relays | 115 | 51 | 0.1 | 0 |
| writers | get lake/rosters | 174 | 57 | 0.2 | 0 |
| writers | get tables/permits | 1088 | 48 | 0 | 0 |
| writers | put lake/passes | 205 | 77 | 0 | 0 |
| writers | put tables/data | 0.7 | 664 | 7.0 | 0 |
| writers | put tables/permits | 1389 | 78 | 0 | 0 |


## `cdc2a825`, with the new starts: `fleet duration_s=60 history.commits=50000 streams.writers=15000 streams.rate=10000 analysts.people=30000 analysts.rate=12000 drain_s=20 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 9646 | 2220 | 14445 | never | 11486 | 4274 | 7233 | never |
| 5 | 10383 | 1483 | never | never | 9640 | 1949 | never | never |
| 10 | 9604 | 1142 | never | never | 7548 | 2070 | never | never |
| 15 | 10381 | 786 | never | never | 5868 | 1920 | never | never |
| 20 | 9610 | 751 | never | never | 4883 | 1236 | never | never |
| 25 | 10397 | 615 | never | never | 4445 | 871 | never | never |
| 30 | 9620 | 682 | never | never | 4310 | 598 | never | never |
| 35 | 10348 | 1196 | never | never | 4255 | 353 | never | never |
| 40 | 9624 | 592 | never | never | 4224 | 346 | never | never |
| 45 | 10383 | 1423 | never | never | 4228 | 419 | never | never |
| 50 | 9604 | 845 | never | never | 4248 | 623 | never | never |
| 55 | 10397 | 642 | never | never | 4239 | 784 | never | never |
| 60 | 0 | 97 |  |  | 0 | 904 |  |  |
| 65 | 0 | 66 |  |  | 0 | 725 |  |  |
| 70 | 0 | 224 |  |  | 0 | 1048 |  |  |
| 75 | 0 | 140 |  |  | 0 | 816 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | never | never | never | 41 |
| The rest | 60 | never | never | never | 12 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 346318, and 290121 never ended | never | never | never | | |
| behind its caller's last | 5396 | 38024 | 54452 | 60 | 79 |
| open | 344 | 7604 | 15919 | 10 | 1.4 |
| commit or plan | 4324 | 15905 | 30072 | 30 | 20 |
| **First read:** 240779, and 155357 never ended | never | never | never | | |
| behind its caller's last | 2138 | 45289 | 60659 | 68 | 56 |
| open | 2603 | 11526 | 43959 | 28 | 43 |
| commit or plan | 101 | 1976 | 6293 | 3.5 | 1.1 |
| **Transaction:** 60043, and 59419 never ended | never | never | never | | |
| behind its caller's last | 0 | 429 | 8419 | 1.2 | 5.9 |
| open | 696 | 3553 | 9475 | 3.7 | 5.6 |
| prove | 0 | 0 | 52384 | 3.2 | 27 |
| commit or plan | 36706 | 52575 | 60831 | 92 | 61 |
| **Warm commit, hottest table:** 106930, and 101695 never ended | never | never | never | | |
| behind its caller's last | 29825 | 40117 | 42840 | 67 | 59 |
| commit or plan | 10901 | 26043 | 34467 | 33 | 41 |
| **Warm commit, other tables:** 86698, and 84231 never ended | never | never | never | | |
| behind its caller's last | 21813 | 39915 | 47126 | 72 | 70 |
| commit or plan | 8009 | 12936 | 21993 | 28 | 30 |
| **Warm read:** 106098, and 96826 never ended | never | never | never | | |
| behind its caller's last | 18215 | 48792 | 61218 | 71 | 34 |
| open | 3257 | 24909 | 60976 | 24 | 65 |
| commit or plan | 637 | 3816 | 9204 | 4.4 | 1.2 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 58 | 54 |
| Transaction | 10 | 11 |
| Warm commit, hottest table | 18 | 19 |
| Warm commit, other tables | 14 | 16 |
| To the hottest table | 30 | 31 |
| Due in the start | 8.0 | 1.6 |
| Due in second 55 | 2.0 | 2.2 |
| Due in second 25 | 2.0 | 2.2 |
| Due in second 45 | 2.0 | 2.2 |
| From machine 27 | 3.1 | 3.2 |
| From machine 39 | 3.1 | 3.1 |
| From machine 29 | 3.1 | 3.1 |

The processes until 80 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 83 | 21 | 19 | 0.9 | 1.0 | 128791 |
| observer | 1 | 0 | 0 | 0.1 | 0.1 | 0 | 73 |
| relays | 12 | 17 | 6.3 | 12 | 3.1 | 0 | 29424 |
| store | 48 | 20 | 14 | 43 | 0.8 | 288 | 42792 |
| subscribers | 128 | 1.7 | 0.7 | 4.0 | 0.3 | 0.2 | 3013 |
| upkeep | 8 | 1.1 | 0.5 | 3.0 | 0.3 | 0 | 1950 |
| writers | 128 | 16 | 5.5 | 22 | 0.3 | 0.2 | 27098 |

The machines until 80 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 18 | 6.5 | 14 | 16 | 0 | 45 | 30 | 35 | 46 | 0.3 | 0 | 0 |
| machine 4 | 30 | 9.1 | 9.2 | 37 | 0 | 15 | 85 | 85 | 60 | 0.9 | 0 | 0 |
| **store:** the mean of 48 | 11 | 7.4 | 27 | 11 | 0.8 | 43 | 18 | 36 | 38 | 0 | 6.7 | 8.5 |
| machine 64 | 7.1 | 8.3 | 15 | 46 | 1.1 | 22 | 18 | 34 | 30 | 0.1 | 6.8 | 18 |
| machine 54 | 12 | 5.8 | 31 | 3.4 | 0.6 | 48 | 21 | 40 | 40 | 0 | 6.6 | 6.0 |
| machine 85 | 11 | 7.9 | 27 | 5.2 | 0.7 | 48 | 19 | 73 | 41 | 0 | 8.8 | 6.8 |
| **writers:** the mean of 32 | 53 | 15 | 12 | 6.6 | 0 | 14 | 32 | 32 | 24 | 0.3 | 0 | 0 |
| machine 25 | 53 | 11 | 5.5 | 26 | 0 | 4.5 | 21 | 21 | 17 | 0.4 | 0 | 0 |
| machine 32 | 53 | 18 | 13 | 2.7 | 0 | 14 | 44 | 44 | 28 | 0.3 | 0 | 0 |

The requests to the store, copies included: 128932 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 193 | 2757 | 426 | 8.8 |
| analysts | get lake/end | 582 | 200 | 0 | 74 |
| analysts | get lake/ends | 661 | 257 | 0 | 0.2 |
| analysts | get lake/floor | 417 | 235 | 0.3 | 0.1 |
| analysts | get lake/hint | 306 | 206 | 0.7 | 33 |
| analysts | get lake/labels | 1257 | 140 | 0.3 | 34 |
| analysts | get lake/log | 37779 | 362 | 101 | 1195 |
| analysts | get lake/permits | 4360 | 125 | 0 | 2616 |
| analysts | get lake/relays | 1095 | 254 | 0.7 | 399 |
| analysts | get lake/rosters | 2907 | 362 | 2.9 | 3.2 |
| analysts | get tables/checkpoints | 305 | 667 | 21 | 1.5 |
| analysts | get tables/end | 536 | 228 | 0 | 0.2 |
| analysts | get tables/ends | 1277 | 215 | 0 | 0.7 |
| analysts | get tables/floor | 505 | 219 | 0 | 0.2 |
| analysts | get tables/hint | 587 | 592 | 89 | 15 |
| analysts | get tables/log | 18062 | 438 | 243 | 20 |
| relays | get lake/checkpoints | 3.1 | 416 | 6.1 | 1.1 |
| relays | get lake/checkpoints, for readers | 76 | 717 | 132 | 23 |
| relays | get lake/end | 261 | 40 | 0 | 4.4 |
| relays | get lake/end, for readers | 406 | 44 | 0 | 33 |
| relays | get lake/ends | 321 | 36 | 0 | 0.1 |
| relays | get lake/ends, for readers | 914 | 42 | 0 | 0.1 |
| relays | get lake/floor, for readers | 435 | 48 | 0 | 0.4 |
| relays | get lake/inbox | 249 | 58 | 3.0 | 0.3 |
| relays | get lake/log | 2210 | 52 | 6.1 | 49 |
| relays | get lake/log, for readers | 9135 | 89 | 31 | 760 |
| relays | get tables/checkpoints, for readers | 104 | 60 | 1.9 | 0.2 |
| relays | get tables/end | 1452 | 52 | 0.1 | 0.6 |
| relays | get tables/end, for readers | 1896 | 50 | 0.1 | 0.1 |
| relays | get tables/ends | 1275 | 56 | 0 | 0.3 |
| relays | get tables/ends, for readers | 2518 | 50 | 0 | 0.2 |
| relays | get tables/floor | 768 | 56 | 0 | 0.1 |
| relays | get tables/floor, for readers | 1925 | 50 | 0 | 0.1 |
| relays | get tables/inbox | 198 | 68 | 1.4 | 0.2 |
| relays | get tables/log | 6544 | 52 | 7.2 | 2.3 |
| relays | get tables/log, for readers | 5816 | 55 | 11 | 2.4 |
| relays | get tables/packs, for readers | 29 | 101 | 12 | 6.7 |
| relays | put lake/inbox | 15 | 99 | 6.5 | 0.1 |
| relays | put tables/ends | 615 | 76 | 0.1 | 0.3 |
| relays | put tables/hint | 49 | 75 | 1.2 | 0 |
| relays | put tables/inbox | 22 | 142 | 1.1 | 0.1 |
| relays | put tables/log | 2143 | 81 | 74 | 0.8 |
| relays | put tables/packs | 25 | 219 | 13 | 0.1 |
| relays | voucher tables/permits | 518 | 101 | 0 | 0.3 |
| subscribers | get tables/data | 9.3 | 189 | 28 | 0.1 |
| subscribers | get tables/log | 77 | 85 | 5.4 | 0 |
| subscribers | get tables/packs | 91 | 71 | 26 | 2.1 |
| upkeep | get lake/checkpoints | 1.1 | 131 | 1.8 | 0.5 |
| upkeep | get lake/log | 1184 | 39 | 5.8 | 1.6 |
| upkeep | get tables/ends | 477 | 38 | 0 | 0 |
| upkeep | get tables/floor | 278 | 37 | 0 | 0 |
| upkeep | get tables/log | 1527 | 41 | 12 | 0.4 |
| upkeep | get tables/packs | 55 | 111 | 3.1 | 0.3 |
| upkeep | put tables/data | 11 | 101 | 4.8 | 0 |
| writers | get lake/checkpoints | 12 | 193 | 16 | 5.4 |
| writers | get lake/inbox | 426 | 38 | 1.3 | 0 |
| writers | get lake/labels | 600 | 64 | 0 | 10 |
| writers | get lake/log | 1475 | 49 | 4.2 | 24 |
| writers | get lake/permits | 4499 | 47 | 0 | 2005 |
| writers | get lake/probes | 273 | 55 | 0 | 0 |
| writers | get lake/relays | 393 | 59 | 0.3 | 129 |
| writers | get lake/rosters | 1631 | 52 | 1.6 | 0 |
| writers | get tables/ends | 275 | 53 | 0 | 0 |
| writers | get tables/hint | 118 | 79 | 13 | 10 |
| writers | get tables/log | 1299 | 70 | 11 | 0.1 |
| writers | put lake/inbox | 34 | 77 | 4.1 | 0 |
| writers | put tables/data | 1.2 | 385 | 11 | 0 |

## `cdc2a825`, with the new starts: `fleet duration_s=30 history.commits=50000 streams.writers=4500 streams.rate=3000 analysts.people=9000 analysts.rate=3600 drain_s=5 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 2988 | 2208 | 531 | 5546 | 3600 | 3239 | 212 | 765 |
| 3 | 3017 | 2692 | 475 | 18590 | 3609 | 3627 | 220 | 749 |
| 6 | 3001 | 2270 | 617 | never | 3609 | 3574 | 226 | 877 |
| 9 | 3001 | 1951 | 1323 | never | 3580 | 3508 | 261 | 1362 |
| 12 | 2799 | 1860 | 3389 | never | 3603 | 3822 | 166 | 608 |
| 15 | 3192 | 2056 | 12017 | never | 3603 | 3591 | 206 | 690 |
| 18 | 2993 | 1614 | never | never | 3611 | 3608 | 175 | 729 |
| 21 | 2984 | 1217 | never | never | 3606 | 3505 | 146 | 3755 |
| 24 | 3019 | 1277 | never | never | 3610 | 2918 | 179 | never |
| 27 | 2996 | 735 | never | never | 3605 | 3086 | 345 | 4196 |
| 30 | 0 | 572 |  |  | 0 | 1451 |  |  |
| 33 | 0 | 669 |  |  | 0 | 2.0 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 20.88 | 33.49 | never | 13 |
| The rest | 30 | never | never | never | 33 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 56320, and 16159 never ended | 975 | never | never | | |
| behind its caller's last | 0 | 6477 | 20023 | 75 | 97 |
| open | 77 | 242 | 681 | 5.8 | 0.7 |
| commit or plan | 235 | 837 | 2235 | 19 | 2.8 |
| **First read:** 78709, and 124 never ended | 176 | 564 | 3478 | | |
| behind its caller's last | 0 | 0 | 1532 | 11 | 22 |
| behind its process | 1.3 | 2.7 | 16 | 0.6 | 0 |
| open | 159 | 487 | 2484 | 83 | 72 |
| commit or plan | 3.8 | 36 | 194 | 5.8 | 5.5 |
| computing, within those | 2.3 | 9.8 | 28 | 1.3 | 0.3 |
| **Transaction:** 8939, and 5835 never ended | never | never | never | | |
| behind its caller's last | 0 | 275 | 4214 | 1.8 | 17 |
| open | 164 | 337 | 554 | 1.5 | 0.7 |
| commit or plan | 11330 | 22913 | 24115 | 97 | 82 |
| **Warm commit, hottest table:** 14656, and 5768 never ended | 5167 | never | never | | |
| behind its caller's last | 0 | 8588 | 18935 | 70 | 94 |
| commit or plan | 642 | 1774 | 3619 | 30 | 6.3 |
| **Warm commit, other tables:** 10052, and 4841 never ended | 16633 | never | never | | |
| behind its caller's last | 0 | 10114 | 21615 | 83 | 98 |
| commit or plan | 434 | 1034 | 2145 | 17 | 2.0 |
| **Warm read:** 29399, and 193 never ended | 277 | 1827 | 5165 | | |
| behind its caller's last | 0 | 0 | 2144 | 9.8 | 9.2 |
| behind its process | 1.1 | 2.2 | 15 | 0.3 | 0 |
| open | 247 | 947 | 4081 | 85 | 78 |
| commit or plan | 6.1 | 41 | 339 | 4.9 | 13 |
| computing, within those | 4.5 | 15 | 34 | 1.2 | 0.2 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 63 | 50 |
| Transaction | 9.9 | 18 |
| Warm commit, hottest table | 16 | 18 |
| Warm commit, other tables | 11 | 15 |
| To the hottest table | 30 | 34 |
| Due in the start | 16 | 0 |
| Due in second 25 | 3.9 | 7.8 |
| Due in second 28 | 3.4 | 7.4 |
| Due in second 29 | 3.3 | 7.4 |
| From machine 15 | 3.1 | 3.5 |
| From machine 12 | 3.1 | 3.4 |
| From machine 13 | 3.1 | 3.4 |

The processes until 35 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 15 | 5.4 | 2.7 | 0.2 | 1.0 | 12501 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 26 |
| relays | 12 | 9.2 | 5.3 | 6.3 | 2.3 | 0 | 8873 |
| store | 48 | 14 | 12 | 20 | 0.7 | 361 | 15754 |
| subscribers | 128 | 1.4 | 0.7 | 0.6 | 0.2 | 0.3 | 1275 |
| upkeep | 8 | 1.3 | 0.6 | 1.9 | 0.6 | 0 | 1181 |
| writers | 128 | 5.6 | 2.1 | 1.9 | 0.1 | 0.3 | 4748 |

The machines until 35 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 9.6 | 5.5 | 13 | 16 | 0 | 56 | 14 | 40 | 34 | 0.1 | 0 | 0 |
| machine 0 | 19 | 10 | 16 | 28 | 0 | 28 | 30 | 143 | 57 | 1.0 | 0 | 0 |
| machine 6 | 9.5 | 7.0 | 15 | 35 | 0 | 34 | 51 | 51 | 42 | 0 | 0 | 0 |
| **store:** the mean of 48 | 7.1 | 6.3 | 18 | 13 | 1.0 | 55 | 13 | 14 | 21 | 0 | 8.4 | 11 |
| machine 64 | 4.8 | 7.2 | 11 | 55 | 1.6 | 20 | 12 | 12 | 17 | 0 | 7.7 | 26 |
| machine 61 | 7.3 | 6.2 | 18 | 11 | 0.9 | 56 | 18 | 19 | 23 | 0 | 8.4 | 8.6 |
| machine 63 | 6.9 | 5.5 | 23 | 5.2 | 0.8 | 59 | 15 | 19 | 24 | 0 | 9.0 | 6.8 |
| **writers:** the mean of 32 | 12 | 4.6 | 7.0 | 7.6 | 0 | 69 | 14 | 14 | 9.5 | 0.3 | 0 | 0 |
| machine 25 | 19 | 8.6 | 7.0 | 28 | 0 | 37 | 27 | 27 | 13 | 0.3 | 0 | 0 |
| machine 30 | 19 | 8.5 | 9.3 | 10 | 0 | 53 | 45 | 45 | 16 | 0.2 | 0 | 0 |

The requests to the store, copies included: 46067 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 1.1 | 131 | 1.5 | 0.6 |
| analysts | get lake/labels | 1943 | 35 | 0.7 | 0 |
| analysts | get lake/log | 211 | 32 | 0.2 | 0 |
| analysts | get lake/permits | 305 | 30 | 0 | 0 |
| analysts | get lake/relays | 690 | 36 | 0.7 | 6.6 |
| analysts | get lake/rosters | 1197 | 36 | 1.2 | 0 |
| relays | get lake/checkpoints | 1.8 | 220 | 3.6 | 1.0 |
| relays | get lake/end | 116 | 32 | 0 | 0.2 |
| relays | get lake/end, for readers | 368 | 34 | 0 | 0.8 |
| relays | get lake/ends | 366 | 34 | 0 | 0 |
| relays | get lake/ends, for readers | 1135 | 37 | 0 | 0 |
| relays | get lake/floor | 127 | 33 | 0 | 0 |
| relays | get lake/floor, for readers | 355 | 35 | 0 | 0 |
| relays | get lake/log | 702 | 35 | 0.4 | 0 |
| relays | get lake/log, for readers | 2482 | 37 | 1.5 | 0.2 |
| relays | get tables/checkpoints, for readers | 178 | 37 | 2.8 | 0.1 |
| relays | get tables/end | 827 | 38 | 0 | 0 |
| relays | get tables/end, for readers | 2087 | 36 | 0.1 | 0 |
| relays | get tables/ends | 983 | 38 | 0 | 0.1 |
| relays | get tables/ends, for readers | 2320 | 36 | 0 | 0.1 |
| relays | get tables/floor | 1085 | 36 | 0 | 0.1 |
| relays | get tables/floor, for readers | 2161 | 36 | 0 | 0 |
| relays | get tables/hint | 304 | 40 | 0 | 0 |
| relays | get tables/hint, for readers | 214 | 37 | 0 | 0 |
| relays | get tables/inbox | 106 | 39 | 0 | 0 |
| relays | get tables/log | 6719 | 39 | 8.3 | 0.4 |
| relays | get tables/log, for readers | 5443 | 39 | 6.6 | 1.9 |
| relays | get tables/packs, for readers | 23 | 106 | 8.1 | 5.3 |
| relays | put tables/ends | 718 | 63 | 0.1 | 0.1 |
| relays | put tables/log | 3328 | 66 | 117 | 0 |
| relays | put tables/packs | 30 | 226 | 14 | 0.1 |
| relays | voucher tables/end | 280 | 38 | 0 | 0 |
| relays | voucher tables/end, for readers | 240 | 37 | 0 | 0 |
| relays | voucher tables/permits | 501 | 65 | 0 | 0 |
| subscribers | get lake/rosters | 121 | 43 | 0.1 | 0 |
| subscribers | get tables/data | 13 | 152 | 40 | 0 |
| subscribers | get tables/log | 137 | 53 | 14 | 0.7 |
| subscribers | get tables/packs | 251 | 49 | 57 | 2.8 |
| upkeep | get lake/checkpoints | 0.7 | 281 | 1.5 | 0.3 |
| upkeep | get lake/end | 116 | 31 | 0 | 0.2 |
| upkeep | get lake/ends | 190 | 34 | 0 | 0 |
| upkeep | get lake/log | 1097 | 33 | 1.3 | 0 |
| upkeep | get tables/end | 360 | 35 | 0 | 0 |
| upkeep | get tables/ends | 809 | 34 | 0 | 0 |
| upkeep | get tables/floor | 467 | 33 | 0 | 0 |
| upkeep | get tables/hint | 166 | 36 | 0 | 0 |
| upkeep | get tables/log | 2393 | 39 | 24 | 1.2 |
| upkeep | get tables/packs | 261 | 61 | 13 | 1.1 |
| upkeep | put tables/data | 5.8 | 135 | 12 | 0.1 |
| writers | get lake/labels | 361 | 41 | 0 | 0 |
| writers | get lake/relays | 260 | 39 | 0.3 | 2.6 |
| writers | get lake/rosters | 522 | 38 | 0.5 | 0 |
| writers | put tables/data | 1.6 | 299 | 16 | 0 |

## `cdc2a825`, with the new starts: `fleet duration_s=30 history.commits=50000 streams.writers=7500 streams.rate=5000 analysts.people=15000 analysts.rate=6000 drain_s=5 streams.multi_table_share=0 subscribers.on_hottest=0 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 4996 | 4581 | 248 | 1094 | 5991 | 5613 | 157 | 811 |
| 3 | 5018 | 4316 | 298 | 4847 | 6028 | 4881 | 270 | 5348 |
| 6 | 4991 | 3951 | 694 | 10058 | 5989 | 5223 | 555 | never |
| 9 | 5026 | 4268 | 1213 | 23089 | 5964 | 4279 | 1412 | never |
| 12 | 4657 | 3859 | 2240 | never | 6008 | 4559 | 2528 | never |
| 15 | 5307 | 3164 | 5274 | never | 6010 | 4169 | 3259 | never |
| 18 | 5017 | 2611 | 10765 | never | 6023 | 4849 | 3588 | never |
| 21 | 4965 | 1776 | 10100 | never | 6004 | 5317 | 2356 | never |
| 24 | 5028 | 2424 | 7903 | never | 6001 | 7110 | 397 | never |
| 27 | 4991 | 3581 | 5551 | never | 6013 | 6752 | 215 | never |
| 30 | 0 | 3910 |  |  | 0 | 2385 |  |  |
| 33 | 0 | 5491 |  |  | 0 | 712 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 9.22 | 11.76 | 11.99 | 26 |
| The rest | 30 | never | never | never | 32 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 109819, and 12199 never ended | 1060 | never | never | | |
| behind its caller's last | 0 | 9818 | 17458 | 73 | 53 |
| open | 90 | 1044 | 11591 | 17 | 24 |
| commit or plan | 103 | 457 | 5565 | 10 | 23 |
| **First read:** 130944, and 7074 never ended | 319 | 7336 | never | | |
| behind its caller's last | 0 | 3364 | 10053 | 52 | 59 |
| behind its process | 1.0 | 3.2 | 27 | 0.1 | 0 |
| open | 138 | 2449 | 5563 | 41 | 26 |
| commit or plan | 6.0 | 67 | 5015 | 7.4 | 15 |
| computing, within those | 2.0 | 10 | 34 | 0.2 | 0.1 |
| **Warm commit, hottest table:** 25536, and 4020 never ended | 5784 | never | never | | |
| behind its caller's last | 556 | 11449 | 17990 | 59 | 41 |
| commit or plan | 858 | 8439 | 18374 | 41 | 59 |
| **Warm commit, other tables:** 14631, and 1968 never ended | 1752 | never | never | | |
| behind its caller's last | 243 | 11080 | 17405 | 95 | 99 |
| commit or plan | 108 | 271 | 937 | 4.7 | 1.4 |
| **Warm read:** 49150, and 5475 never ended | 2454 | never | never | | |
| behind its caller's last | 0 | 4022 | 10295 | 42 | 55 |
| open | 208 | 5208 | 5482 | 52 | 24 |
| commit or plan | 10 | 88 | 5130 | 5.6 | 22 |
| computing, within those | 3.3 | 20 | 44 | 0.3 | 0.1 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 73 | 67 |
| Warm commit, hottest table | 17 | 22 |
| Warm commit, other tables | 9.8 | 11 |
| To the hottest table | 25 | 29 |
| Due in the start | 16 | 0 |
| Due in second 29 | 3.3 | 11 |
| Due in second 28 | 3.4 | 10 |
| Due in second 25 | 3.9 | 9.7 |
| From machine 14 | 3.1 | 4.2 |
| From machine 25 | 3.1 | 4.0 |
| From machine 27 | 3.2 | 4.0 |

The processes until 35 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 29 | 8.8 | 11 | 0.4 | 1.5 | 9926 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 10 |
| relays | 12 | 12 | 6.4 | 11 | 2.3 | 0 | 4913 |
| store | 48 | 18 | 15 | 37 | 0.8 | 594 | 8756 |
| subscribers | 128 | 0.6 | 0.3 | 1.7 | 0.1 | 0 | 229 |
| upkeep | 8 | 1.4 | 0.6 | 5.0 | 0.8 | 0 | 543 |
| writers | 128 | 12 | 3.8 | 9.5 | 0.2 | 0.7 | 4122 |

The machines until 35 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 13 | 6.6 | 15 | 17 | 0 | 48 | 17 | 65 | 50 | 0.2 | 0 | 0 |
| machine 0 | 16 | 8.4 | 8.5 | 48 | 0 | 19 | 21 | 26 | 57 | 1.2 | 0 | 0 |
| machine 1 | 19 | 9.7 | 21 | 7.2 | 0 | 43 | 43 | 130 | 101 | 1.0 | 0 | 0 |
| **store:** the mean of 48 | 9.4 | 7.7 | 24 | 13 | 1.2 | 45 | 21 | 23 | 30 | 0 | 14 | 13 |
| machine 71 | 6.4 | 8.0 | 9.2 | 56 | 1.8 | 18 | 20 | 20 | 22 | 0.1 | 13 | 31 |
| machine 79 | 11 | 7.2 | 29 | 8.8 | 1.0 | 43 | 26 | 26 | 32 | 0 | 15 | 10 |
| machine 57 | 8.9 | 8.4 | 23 | 3.6 | 1.0 | 55 | 19 | 75 | 30 | 0 | 14 | 8.8 |
| **writers:** the mean of 32 | 22 | 7.1 | 11 | 11 | 0 | 49 | 26 | 26 | 19 | 0.3 | 0 | 0 |
| machine 25 | 34 | 15 | 7.2 | 37 | 0 | 7.7 | 66 | 66 | 25 | 0.6 | 0 | 0 |

The requests to the store, copies included: 78044 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 12 | 158 | 18 | 4.6 |
| analysts | get lake/labels | 3333 | 60 | 1.2 | 0 |
| analysts | get lake/permits | 5115 | 39 | 0.1 | 1400 |
| analysts | get lake/relays | 1175 | 44 | 1.0 | 137 |
| analysts | get lake/rosters | 2792 | 49 | 2.8 | 0 |
| analysts | get tables/checkpoints | 449 | 56 | 59 | 30 |
| analysts | get tables/end | 654 | 43 | 0 | 0 |
| analysts | get tables/ends | 1823 | 38 | 0 | 0 |
| analysts | get tables/floor | 1011 | 43 | 0 | 0 |
| analysts | get tables/hint | 691 | 54 | 61 | 0 |
| analysts | get tables/hint2 | 28 | 95 | 2.4 | 0 |
| analysts | get tables/log | 10281 | 56 | 72 | 0 |
| relays | get lake/checkpoints | 1.6 | 167 | 4.1 | 0.8 |
| relays | get lake/end, for readers | 372 | 36 | 0 | 18 |
| relays | get lake/ends, for readers | 354 | 36 | 0 | 0 |
| relays | get lake/floor, for readers | 348 | 37 | 0 | 0 |
| relays | get lake/log, for readers | 386 | 37 | 0 | 0 |
| relays | get tables/checkpoints, for readers | 274 | 42 | 6.9 | 0.9 |
| relays | get tables/end | 953 | 41 | 0 | 0 |
| relays | get tables/end, for readers | 2593 | 39 | 0.1 | 0 |
| relays | get tables/ends | 1393 | 40 | 0 | 0 |
| relays | get tables/ends, for readers | 3347 | 38 | 0 | 0 |
| relays | get tables/floor | 1395 | 39 | 0 | 0 |
| relays | get tables/floor, for readers | 2708 | 38 | 0 | 0 |
| relays | get tables/hint | 361 | 41 | 0 | 0 |
| relays | get tables/hint, for readers | 340 | 38 | 0 | 0 |
| relays | get tables/inbox | 168 | 38 | 0 | 0 |
| relays | get tables/log | 8999 | 40 | 13 | 0 |
| relays | get tables/log, for readers | 9271 | 40 | 15 | 0.8 |
| relays | get tables/packs, for readers | 3.4 | 55 | 1.4 | 0.3 |
| relays | put tables/checkpoints | 55 | 63 | 1.7 | 0 |
| relays | put tables/ends | 861 | 64 | 0.1 | 0 |
| relays | put tables/log | 3519 | 69 | 192 | 0 |
| relays | put tables/packs | 82 | 123 | 40 | 0 |
| relays | voucher tables/end | 323 | 40 | 0 | 0 |
| relays | voucher tables/end, for readers | 364 | 40 | 0 | 0 |
| relays | voucher tables/permits | 472 | 67 | 0 | 0 |
| subscribers | get tables/data | 1.2 | 320 | 3.6 | 0 |
| upkeep | get lake/checkpoints | 0.6 | 192 | 1.5 | 0.3 |
| upkeep | get tables/end | 288 | 38 | 0 | 0 |
| upkeep | get tables/ends | 638 | 36 | 0 | 0 |
| upkeep | get tables/floor | 369 | 36 | 0 | 0 |
| upkeep | get tables/log | 2557 | 51 | 37 | 1.6 |
| upkeep | get tables/packs | 301 | 253 | 16 | 0.7 |
| upkeep | put tables/data | 8.4 | 259 | 18 | 0 |
| writers | get lake/labels | 530 | 46 | 0 | 0 |
| writers | get lake/permits | 3062 | 37 | 0 | 833 |
| writers | get lake/relays | 508 | 44 | 0.5 | 45 |
| writers | get lake/rosters | 1467 | 44 | 1.4 | 0 |
| writers | get tables/hint | 47 | 46 | 3.9 | 0 |
| writers | get tables/log | 560 | 46 | 4.7 | 0 |
| writers | put tables/data | 4.0 | 326 | 38 | 0 |

## `cdc2a825`, with the new starts: `fleet duration_s=30 history.commits=50000 streams.writers=15000 streams.rate=10000 analysts.people=30000 analysts.rate=12000 drain_s=5 streams.multi_table_share=0 subscribers.on_hottest=0 analysts.people=0 analysts.rate=0 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 10027 | 9445 | 206 | 1458 | 1.0 | 1.0 | 268 | 293 |
| 3 | 10036 | 10001 | 177 | 636 | 1.0 | 0.7 | 378 | 812 |
| 6 | 9973 | 9981 | 160 | 502 | 0.7 | 0.7 | 213 | 397 |
| 9 | 10039 | 9959 | 163 | 569 | 1.0 | 1.3 | 279 | 324 |
| 12 | 9329 | 9592 | 160 | 613 | 0 | 0 |  |  |
| 15 | 10647 | 10349 | 197 | 1099 | 1.3 | 0.7 | 340 | 538 |
| 18 | 9997 | 9183 | 202 | 2240 | 0.7 | 1.0 | 437 | 520 |
| 21 | 9960 | 10242 | 211 | 1834 | 0.7 | 1.0 | 813 | 1586 |
| 24 | 10011 | 10006 | 230 | 1947 | 1.0 | 0.7 | 273 | 1977 |
| 27 | 10016 | 10353 | 190 | 1830 | 1.0 | 1.0 | 370 | 535 |
| 30 | 0 | 923 |  |  | 0 | 0.3 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 5.46 | 5.68 | 5.74 | 16 |
| The rest | 30 | 30.33 | 30.47 | 30.67 | 25 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 219405, and 0 never ended | 187 | 555 | 1825 | | |
| behind its caller's last | 0 | 0 | 379 | 3.2 | 3.4 |
| behind its process | 1.1 | 2.3 | 15 | 0.6 | 0.1 |
| open | 75 | 261 | 1097 | 46 | 59 |
| upload | 0 | 0 | 0 | 0.1 | 0.1 |
| commit or plan | 102 | 264 | 894 | 50 | 38 |
| computing, within those | 1.1 | 2.1 | 6.0 | 0.5 | 0.1 |
| **First read:** 25, and 0 never ended | 340 | 813 | 1977 | | |
| behind its process | 96 | 133 | 272 | 22 | 4.3 |
| open | 175 | 632 | 1875 | 65 | 95 |
| commit or plan | 42 | 155 | 331 | 13 | 0.9 |
| computing, within those | 5.9 | 28 | 51 | 2.3 | 0.3 |
| **Warm commit, hottest table:** 51184, and 0 never ended | 171 | 307 | 643 | | |
| behind its caller's last | 0 | 0 | 314 | 4.2 | 63 |
| behind its process | 1.1 | 2.5 | 17 | 0.9 | 0.4 |
| upload | 0 | 0 | 0 | 0.2 | 1.4 |
| commit or plan | 168 | 292 | 494 | 95 | 35 |
| computing, within those | 0.7 | 1.2 | 4.1 | 0.4 | 0.1 |
| **Warm commit, other tables:** 29516, and 0 never ended | 245 | 920 | 1499 | | |
| behind its caller's last | 0 | 0 | 492 | 3.3 | 20 |
| behind its process | 1.1 | 2.4 | 15 | 0.4 | 0.1 |
| upload | 0 | 0 | 0 | 0.1 | 0.3 |
| commit or plan | 237 | 880 | 1425 | 96 | 79 |
| computing, within those | 0.7 | 1.5 | 4.7 | 0.2 | 0.1 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 73 | 96 |
| Warm commit, hottest table | 17 | 0.4 |
| Warm commit, other tables | 9.8 | 3.3 |
| To the hottest table | 25 | 1.1 |
| Due in the start | 16 | 0 |
| Due in second 20 | 3.4 | 23 |
| Due in second 19 | 3.3 | 22 |
| Due in second 26 | 3.3 | 17 |
| From machine 25 | 3.1 | 5.3 |
| From machine 22 | 3.1 | 4.0 |
| From machine 35 | 3.1 | 3.8 |

The processes until 30 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 4.3 |
| relays | 12 | 12 | 6.0 | 8.2 | 2.4 | 0 | 1871 |
| store | 48 | 20 | 18 | 43 | 0.9 | 1553 | 3780 |
| subscribers | 128 | 0.7 | 0.3 | 0.8 | 0.3 | 0.1 | 101 |
| upkeep | 8 | 3.6 | 1.0 | 5.5 | 1.3 | 0 | 467 |
| writers | 128 | 21 | 6.0 | 5.3 | 0.3 | 1.9 | 2734 |

The machines until 30 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 13 | 6.2 | 16 | 10 | 0 | 55 | 28 | 45 | 45 | 0 | 5.6 | 0.5 |
| machine 0 | 20 | 9.8 | 17 | 24 | 0 | 29 | 62 | 91 | 67 | 0.2 | 7.5 | 0.8 |
| machine 1 | 19 | 8.4 | 21 | 7.1 | 0 | 44 | 83 | 131 | 73 | 0.1 | 7.5 | 0.6 |
| **store:** the mean of 48 | 10 | 9.2 | 25 | 9.9 | 1.9 | 44 | 45 | 45 | 30 | 0 | 36 | 18 |
| machine 81 | 8.0 | 9.1 | 15 | 45 | 2.1 | 20 | 39 | 39 | 23 | 0 | 32 | 33 |
| machine 68 | 10 | 10 | 27 | 9.2 | 1.9 | 42 | 57 | 57 | 31 | 0 | 38 | 19 |
| **writers:** the mean of 32 | 13 | 3.8 | 9.2 | 11 | 0 | 63 | 8.0 | 17 | 12 | 0.1 | 6.4 | 0.6 |
| machine 40 | 11 | 6.0 | 6.7 | 49 | 0 | 27 | 0.9 | 13 | 10 | 0.1 | 7.5 | 1.1 |
| machine 29 | 27 | 6.7 | 13 | 1.4 | 0 | 52 | 72 | 72 | 25 | 0.1 | 7.5 | 0.5 |

The requests to the store, copies included: 53700 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| relays | get lake/checkpoints | 1.6 | 241 | 4.1 | 0.8 |
| relays | get lake/log | 140 | 31 | 0.1 | 0 |
| relays | get tables/end | 1859 | 33 | 0.1 | 0 |
| relays | get tables/end, for readers | 1395 | 31 | 0.1 | 0 |
| relays | get tables/ends | 2541 | 33 | 0 | 0 |
| relays | get tables/ends, for readers | 1427 | 31 | 0 | 0 |
| relays | get tables/floor | 2546 | 32 | 0 | 0 |
| relays | get tables/floor, for readers | 1366 | 31 | 0 | 0 |
| relays | get tables/hint | 750 | 34 | 0 | 0 |
| relays | get tables/inbox | 292 | 33 | 0 | 0 |
| relays | get tables/log | 16540 | 33 | 22 | 0 |
| relays | get tables/log, for readers | 1536 | 31 | 0.1 | 0 |
| relays | get tables/packs, for readers | 6.9 | 106 | 2.4 | 2.2 |
| relays | put tables/checkpoints | 104 | 60 | 3.7 | 0 |
| relays | put tables/end | 151 | 56 | 0 | 0 |
| relays | put tables/ends | 1436 | 57 | 0.1 | 0 |
| relays | put tables/hint | 138 | 57 | 1.1 | 0 |
| relays | put tables/log | 5505 | 62 | 323 | 0 |
| relays | put tables/packs | 312 | 89 | 157 | 0 |
| relays | voucher tables/end | 716 | 34 | 0 | 0 |
| relays | voucher tables/permits | 752 | 58 | 0 | 0 |
| subscribers | get lake/rosters | 108 | 39 | 0.1 | 0 |
| subscribers | get tables/data | 3.6 | 140 | 11 | 0 |
| subscribers | get tables/log | 33 | 51 | 2.5 | 0.1 |
| subscribers | get tables/packs | 45 | 66 | 20 | 0.9 |
| upkeep | get lake/checkpoints | 0.6 | 279 | 1.5 | 0.3 |
| upkeep | get tables/checkpoints | 86 | 35 | 2.4 | 0.5 |
| upkeep | get tables/data | 4.4 | 108 | 9.0 | 0.1 |
| upkeep | get tables/end | 434 | 33 | 0 | 0 |
| upkeep | get tables/ends | 1032 | 33 | 0 | 0 |
| upkeep | get tables/floor | 548 | 32 | 0 | 0 |
| upkeep | get tables/hint | 178 | 34 | 0.1 | 0 |
| upkeep | get tables/log | 5093 | 43 | 89 | 4.7 |
| upkeep | get tables/packs | 1795 | 59 | 94 | 7.9 |
| upkeep | put tables/data | 22 | 144 | 69 | 0 |
| writers | get lake/labels | 1044 | 40 | 0 | 0 |
| writers | get lake/permits | 245 | 33 | 0 | 0 |
| writers | get lake/relays | 1034 | 39 | 1.0 | 49 |
| writers | get lake/rosters | 1891 | 40 | 1.9 | 0 |
| writers | put tables/data | 9.3 | 272 | 89 | 0 |

## With rows sent straight to their tables: `fleet duration_s=30 history.commits=50000 streams.writers=4500 streams.rate=3000 analysts.people=9000 analysts.rate=3600 drain_s=5 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 2988 | 2705 | 319 | 1215 | 3600 | 3390 | 159 | 450 |
| 3 | 3017 | 3017 | 278 | 910 | 3609 | 3613 | 148 | 449 |
| 6 | 3001 | 3017 | 240 | 950 | 3609 | 3587 | 144 | 559 |
| 9 | 3001 | 2664 | 483 | 4226 | 3580 | 3558 | 183 | 1007 |
| 12 | 2799 | 2572 | 777 | 3583 | 3603 | 3460 | 211 | 1443 |
| 15 | 3192 | 3215 | 583 | 3171 | 3603 | 3589 | 208 | 2057 |
| 18 | 2993 | 3038 | 610 | 2928 | 3611 | 3672 | 212 | 1537 |
| 21 | 2984 | 3466 | 342 | 1714 | 3606 | 3706 | 162 | 1297 |
| 24 | 3019 | 3052 | 264 | 1212 | 3610 | 3654 | 143 | 1041 |
| 27 | 2996 | 3043 | 199 | 678 | 3605 | 3586 | 133 | 1342 |
| 30 | 0 | 199 |  |  | 0 | 221 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 5.84 | 5.87 | 5.88 | 34 |
| The rest | 30 | 30.35 | 30.38 | 30.51 | 28 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 56320, and 0 never ended | 276 | 727 | 1742 | | |
| behind its caller's last | 0 | 0 | 1254 | 9.6 | 77 |
| behind its process | 1.2 | 2.5 | 16 | 0.5 | 0 |
| open | 68 | 148 | 407 | 23 | 6.7 |
| upload | 0 | 0 | 0 | 0.1 | 0.1 |
| commit or plan | 182 | 548 | 967 | 66 | 16 |
| computing, within those | 1.4 | 2.9 | 10 | 0.5 | 0.1 |
| **First read:** 78709, and 0 never ended | 150 | 393 | 1167 | | |
| behind its caller's last | 0 | 0 | 0 | 0.8 | 7.8 |
| behind its process | 1.4 | 6.9 | 99 | 2.6 | 5.9 |
| open | 133 | 341 | 928 | 87 | 73 |
| commit or plan | 5.8 | 48 | 232 | 9.6 | 14 |
| computing, within those | 3.1 | 16 | 48 | 3.1 | 1.9 |
| **Transaction:** 8939, and 0 never ended | 893 | 2391 | 4350 | | |
| behind its caller's last | 0 | 0 | 1545 | 3.9 | 21 |
| behind its process | 1.2 | 2.5 | 16 | 0.2 | 0 |
| open | 95 | 203 | 525 | 10.0 | 5.1 |
| commit or plan | 771 | 2112 | 3793 | 86 | 74 |
| computing, within those | 4.5 | 9.9 | 31 | 0.5 | 0.2 |
| **Warm commit, hottest table:** 14656, and 0 never ended | 458 | 980 | 2374 | | |
| behind its caller's last | 0 | 0 | 1600 | 8.8 | 75 |
| behind its process | 1.2 | 2.4 | 18 | 0.4 | 0 |
| commit or plan | 448 | 877 | 1295 | 91 | 25 |
| computing, within those | 1.0 | 1.8 | 7.2 | 0.2 | 0 |
| **Warm commit, other tables:** 10052, and 0 never ended | 344 | 801 | 2124 | | |
| behind its caller's last | 0 | 0 | 1541 | 12 | 78 |
| behind its process | 1.2 | 2.5 | 22 | 0.5 | 0 |
| upload | 0 | 0 | 0 | 0.1 | 0 |
| commit or plan | 333 | 708 | 1115 | 87 | 22 |
| computing, within those | 0.8 | 1.5 | 7.2 | 0.3 | 0.1 |
| **Warm read:** 29399, and 0 never ended | 202 | 498 | 1261 | | |
| behind its caller's last | 0 | 0 | 0 | 0.8 | 9.5 |
| behind its process | 1.3 | 7.7 | 140 | 2.6 | 7.6 |
| open | 181 | 426 | 938 | 85 | 65 |
| commit or plan | 13 | 67 | 345 | 12 | 17 |
| computing, within those | 8.3 | 26 | 71 | 4.7 | 2.7 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 63 | 18 |
| Transaction | 9.9 | 69 |
| Warm commit, hottest table | 16 | 8.2 |
| Warm commit, other tables | 11 | 5.0 |
| To the hottest table | 30 | 70 |
| Due in the start | 16 | 0 |
| Due in second 11 | 3.4 | 18 |
| Due in second 12 | 3.3 | 16 |
| Due in second 13 | 3.3 | 10 |
| From machine 20 | 3.1 | 7.0 |
| From machine 28 | 3.2 | 5.6 |
| From machine 13 | 3.1 | 4.6 |

The processes until 30 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 22 | 8.6 | 7.4 | 0.4 | 1.2 | 10251 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 15 |
| relays | 12 | 14 | 6.1 | 8.5 | 2.9 | 0 | 6951 |
| store | 48 | 20 | 17 | 37 | 1.0 | 687 | 12545 |
| subscribers | 128 | 2.4 | 1.1 | 2.0 | 0.3 | 0.4 | 1169 |
| upkeep | 8 | 2.7 | 1.2 | 6.6 | 0.9 | 0 | 1322 |
| writers | 128 | 9.4 | 3.4 | 6.4 | 0.2 | 0.6 | 4342 |

The machines until 30 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 15 | 6.4 | 16 | 9.6 | 0 | 53 | 19 | 67 | 42 | 0 | 0.2 | 0.3 |
| machine 3 | 14 | 7.2 | 14 | 29 | 0 | 37 | 17 | 53 | 39 | 0 | 0.2 | 0.2 |
| machine 6 | 27 | 9.6 | 23 | 2.7 | 0 | 38 | 48 | 216 | 66 | 0.1 | 0.2 | 0.9 |
| **store:** the mean of 48 | 10 | 9.0 | 25 | 7.1 | 1.6 | 47 | 25 | 26 | 28 | 0 | 16 | 15 |
| machine 75 | 7.4 | 9.4 | 13 | 48 | 1.9 | 21 | 23 | 23 | 23 | 0 | 15 | 30 |
| machine 57 | 12 | 10 | 22 | 1.4 | 1.6 | 53 | 34 | 39 | 31 | 0 | 15 | 13 |
| **writers:** the mean of 32 | 19 | 7.4 | 9.1 | 10 | 0 | 54 | 23 | 23 | 13 | 0.1 | 0 | 0 |
| machine 28 | 27 | 14 | 2.1 | 45 | 0 | 13 | 40 | 40 | 16 | 0.3 | 0 | 0 |
| machine 31 | 28 | 13 | 8.0 | 30 | 0 | 21 | 59 | 59 | 18 | 0.1 | 0 | 0 |

The requests to the store, copies included: 54436 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 1.9 | 277 | 2.5 | 0.9 |
| analysts | get lake/labels | 1983 | 46 | 0.7 | 0 |
| analysts | get lake/log | 228 | 63 | 1.0 | 0 |
| analysts | get lake/relays | 699 | 43 | 0.7 | 1.9 |
| analysts | get lake/rosters | 1214 | 45 | 1.2 | 0 |
| relays | get lake/checkpoints | 1.7 | 191 | 4.2 | 0.9 |
| relays | get lake/end, for readers | 365 | 31 | 0 | 0.4 |
| relays | get lake/ends | 371 | 31 | 0 | 0 |
| relays | get lake/ends, for readers | 1233 | 32 | 0 | 0 |
| relays | get lake/floor | 110 | 30 | 0 | 0 |
| relays | get lake/floor, for readers | 349 | 31 | 0 | 0 |
| relays | get lake/log | 1251 | 31 | 1.5 | 0 |
| relays | get lake/log, for readers | 3411 | 32 | 5.6 | 0 |
| relays | get tables/checkpoints, for readers | 293 | 33 | 6.3 | 0.1 |
| relays | get tables/end | 951 | 33 | 0 | 0 |
| relays | get tables/end, for readers | 756 | 32 | 0 | 0 |
| relays | get tables/ends | 1076 | 32 | 0 | 0 |
| relays | get tables/ends, for readers | 1009 | 32 | 0 | 0 |
| relays | get tables/floor | 1431 | 32 | 0 | 0 |
| relays | get tables/floor, for readers | 900 | 31 | 0 | 0 |
| relays | get tables/hint | 387 | 34 | 0 | 0 |
| relays | get tables/hint, for readers | 205 | 31 | 0 | 0 |
| relays | get tables/inbox | 169 | 32 | 0 | 0 |
| relays | get tables/log | 8970 | 32 | 12 | 0 |
| relays | get tables/log, for readers | 6057 | 32 | 9.6 | 2.4 |
| relays | get tables/packs, for readers | 29 | 69 | 12 | 5.1 |
| relays | put lake/log | 138 | 55 | 0.5 | 0 |
| relays | put tables/checkpoints | 65 | 57 | 1.6 | 0 |
| relays | put tables/end | 121 | 54 | 0 | 0 |
| relays | put tables/ends | 1186 | 56 | 0.1 | 0 |
| relays | put tables/log | 5677 | 59 | 246 | 0 |
| relays | put tables/packs | 65 | 103 | 31 | 0 |
| relays | voucher tables/end | 368 | 33 | 0 | 0 |
| relays | voucher tables/end, for readers | 241 | 32 | 0 | 0 |
| relays | voucher tables/permits | 654 | 56 | 0 | 0 |
| subscribers | get tables/checkpoints | 4.9 | 74 | 1.1 | 0.6 |
| subscribers | get tables/data | 22 | 143 | 70 | 0 |
| subscribers | get tables/log | 245 | 65 | 17 | 0.2 |
| subscribers | get tables/packs | 960 | 39 | 138 | 2.5 |
| upkeep | get lake/checkpoints | 0.7 | 337 | 1.5 | 0.4 |
| upkeep | get lake/end | 160 | 32 | 0 | 0.1 |
| upkeep | get lake/ends | 232 | 32 | 0 | 0 |
| upkeep | get lake/log | 1771 | 33 | 5.0 | 0 |
| upkeep | get tables/checkpoints | 55 | 34 | 1.3 | 0.1 |
| upkeep | get tables/data | 2.3 | 109 | 4.6 | 0 |
| upkeep | get tables/end | 422 | 34 | 0 | 0 |
| upkeep | get tables/ends | 1001 | 33 | 0 | 0 |
| upkeep | get tables/floor | 518 | 33 | 0 | 0 |
| upkeep | get tables/hint | 177 | 34 | 0 | 0 |
| upkeep | get tables/log | 3994 | 46 | 52 | 1.7 |
| upkeep | get tables/packs | 662 | 99 | 27 | 0.6 |
| upkeep | put tables/data | 11 | 169 | 30 | 0.1 |
| writers | get lake/labels | 446 | 42 | 0 | 0 |
| writers | get lake/relays | 313 | 41 | 0.3 | 0.8 |
| writers | get lake/rosters | 526 | 42 | 0.5 | 0 |
| writers | put tables/data | 2.4 | 319 | 23 | 0 |

## With rows sent straight to their tables: `fleet duration_s=30 history.commits=50000 streams.writers=15000 streams.rate=10000 analysts.people=30000 analysts.rate=12000 drain_s=5 streams.multi_table_share=0 subscribers.on_hottest=0 analysts.people=0 analysts.rate=0 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 10027 | 8779 | 306 | 1331 | 1.0 | 0.7 | 625 | 671 |
| 3 | 10036 | 8957 | 381 | 2583 | 1.0 | 0.7 | 1433 | 1525 |
| 6 | 9973 | 9719 | 464 | 3064 | 0.7 | 1.0 | 292 | 304 |
| 9 | 10039 | 10233 | 446 | 3008 | 1.0 | 1.3 | 1505 | 1904 |
| 12 | 9329 | 9875 | 368 | 4171 | 0 | 0 |  |  |
| 15 | 10647 | 8568 | 677 | 5456 | 1.3 | 0.3 | 553 | 2971 |
| 18 | 9997 | 9292 | 1026 | 6977 | 0.7 | 1.0 | 420 | 4052 |
| 21 | 9960 | 9615 | 966 | 7036 | 0.7 | 0.3 | 3575 | 3673 |
| 24 | 10011 | 10247 | 714 | 5864 | 1.0 | 1.7 | 284 | 2693 |
| 27 | 10016 | 11014 | 682 | 4012 | 1.0 | 0.7 | 628 | 1530 |
| 30 | 0 | 3667 |  |  | 0 | 0.7 |  |  |
| 33 | 0 | 69 |  |  | 0 | 0 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 7.15 | 8.40 | 9.78 | 29 |
| The rest | 30 | 33.34 | 33.76 | 33.87 | 19 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 219405, and 0 never ended | 382 | 2472 | 5442 | | |
| behind its caller's last | 0 | 962 | 3890 | 29 | 54 |
| behind its process | 1.0 | 2.0 | 18 | 0.2 | 0 |
| open | 106 | 951 | 2960 | 38 | 31 |
| commit or plan | 120 | 804 | 1995 | 32 | 16 |
| computing, within those | 1.3 | 2.7 | 7.6 | 0.2 | 0 |
| **First read:** 25, and 0 never ended | 671 | 3575 | 4052 | | |
| behind its process | 120 | 179 | 188 | 9.3 | 3.4 |
| open | 516 | 2812 | 3718 | 83 | 92 |
| commit or plan | 37 | 337 | 666 | 7.4 | 4.9 |
| computing, within those | 7.8 | 66 | 98 | 1.4 | 1.6 |
| **Warm commit, hottest table:** 51184, and 0 never ended | 1006 | 2623 | 5324 | | |
| behind its caller's last | 0 | 1215 | 4105 | 25 | 74 |
| behind its process | 0.9 | 2.0 | 18 | 0.1 | 0 |
| commit or plan | 849 | 1831 | 3276 | 75 | 26 |
| **Warm commit, other tables:** 29516, and 0 never ended | 249 | 2006 | 4442 | | |
| behind its caller's last | 0 | 1100 | 3649 | 40 | 76 |
| behind its process | 0.9 | 2.1 | 18 | 0.2 | 0 |
| commit or plan | 184 | 1200 | 2829 | 60 | 24 |
| computing, within those | 0.8 | 1.5 | 4.3 | 0.1 | 0 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 73 | 79 |
| Warm commit, hottest table | 17 | 17 |
| Warm commit, other tables | 9.8 | 4.6 |
| To the hottest table | 25 | 42 |
| Due in the start | 16 | 0 |
| Due in second 22 | 3.3 | 15 |
| Due in second 23 | 3.3 | 12 |
| Due in second 21 | 3.3 | 12 |
| From machine 29 | 3.1 | 11 |
| From machine 14 | 3.1 | 10 |
| From machine 20 | 3.1 | 9.7 |

The processes until 34 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 4.7 |
| relays | 12 | 12 | 5.8 | 7.9 | 2.8 | 0 | 1947 |
| store | 48 | 20 | 18 | 44 | 1.0 | 1336 | 4221 |
| subscribers | 128 | 0.7 | 0.3 | 0.8 | 0.2 | 0.1 | 115 |
| upkeep | 8 | 3.7 | 1.1 | 3.3 | 1.2 | 0 | 541 |
| writers | 128 | 26 | 7.2 | 6.2 | 0.4 | 1.7 | 3681 |

The machines until 34 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 12 | 6.0 | 14 | 13 | 0 | 55 | 28 | 38 | 44 | 0.2 | 0 | 0 |
| machine 3 | 11 | 7.6 | 1.6 | 61 | 0 | 19 | 21 | 21 | 35 | 1.2 | 0 | 0 |
| machine 6 | 25 | 9.7 | 25 | 2.4 | 0 | 38 | 93 | 108 | 90 | 0.5 | 0 | 0 |
| **store:** the mean of 48 | 10 | 9.3 | 25 | 7.2 | 1.8 | 46 | 39 | 39 | 28 | 0 | 30 | 17 |
| machine 86 | 7.7 | 11 | 4.5 | 63 | 1.9 | 12 | 39 | 39 | 17 | 0.1 | 31 | 41 |
| machine 85 | 8.6 | 8.8 | 26 | 0.5 | 1.5 | 55 | 47 | 47 | 34 | 0 | 32 | 12 |
| **writers:** the mean of 32 | 16 | 4.5 | 9.2 | 8.4 | 0 | 62 | 7.2 | 15 | 13 | 0.2 | 0 | 0 |
| machine 28 | 21 | 7.9 | 5.2 | 41 | 0 | 26 | 13 | 14 | 15 | 0.2 | 0 | 0 |
| machine 32 | 26 | 10 | 8.9 | 24 | 0 | 31 | 52 | 52 | 20 | 0.2 | 0 | 0 |

The requests to the store, copies included: 54442 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| relays | get lake/checkpoints | 1.6 | 119 | 2.7 | 0.8 |
| relays | get tables/end | 1949 | 41 | 0.1 | 0 |
| relays | get tables/end, for readers | 210 | 35 | 0 | 0 |
| relays | get tables/ends | 2930 | 40 | 0.1 | 0 |
| relays | get tables/ends, for readers | 222 | 35 | 0 | 0 |
| relays | get tables/floor | 2643 | 39 | 0 | 0 |
| relays | get tables/floor, for readers | 204 | 34 | 0 | 0 |
| relays | get tables/hint | 770 | 42 | 0 | 0 |
| relays | get tables/inbox | 315 | 45 | 0 | 0 |
| relays | get tables/log | 16931 | 42 | 24 | 0 |
| relays | get tables/log, for readers | 1744 | 37 | 3.9 | 1.3 |
| relays | get tables/packs, for readers | 21 | 47 | 9.0 | 2.4 |
| relays | put tables/checkpoints | 99 | 70 | 3.2 | 0 |
| relays | put tables/end | 152 | 67 | 0 | 0 |
| relays | put tables/ends | 1451 | 69 | 0.1 | 0 |
| relays | put tables/hint | 135 | 66 | 1.2 | 0 |
| relays | put tables/log | 5117 | 74 | 299 | 0.1 |
| relays | put tables/packs | 246 | 161 | 125 | 0.1 |
| relays | voucher tables/end | 719 | 41 | 0 | 0 |
| relays | voucher tables/permits | 782 | 70 | 0 | 0 |
| subscribers | get lake/rosters | 114 | 42 | 0.1 | 0 |
| subscribers | get tables/data | 3.5 | 153 | 11 | 0 |
| subscribers | get tables/log | 19 | 49 | 2.6 | 0.1 |
| subscribers | get tables/packs | 17 | 61 | 7.6 | 0.5 |
| upkeep | get tables/checkpoints | 81 | 37 | 2.2 | 0.4 |
| upkeep | get tables/data | 2.3 | 232 | 4.4 | 0.1 |
| upkeep | get tables/end | 395 | 35 | 0 | 0 |
| upkeep | get tables/ends | 937 | 35 | 0 | 0 |
| upkeep | get tables/floor | 499 | 36 | 0 | 0 |
| upkeep | get tables/hint | 162 | 36 | 0.1 | 0 |
| upkeep | get tables/log | 4838 | 46 | 86 | 4.1 |
| upkeep | get tables/packs | 1336 | 86 | 70 | 7.2 |
| upkeep | put tables/data | 22 | 173 | 56 | 0 |
| writers | get lake/labels | 1110 | 46 | 0 | 0 |
| writers | get lake/permits | 3125 | 43 | 0.1 | 0.5 |
| writers | get lake/relays | 1062 | 45 | 1.0 | 62 |
| writers | get lake/rosters | 2681 | 40 | 2.7 | 0 |
| writers | get tables/hint | 40 | 60 | 6.3 | 9.2 |
| writers | get tables/log | 505 | 57 | 5.5 | 0 |
| writers | put tables/data | 9.4 | 330 | 90 | 0 |
