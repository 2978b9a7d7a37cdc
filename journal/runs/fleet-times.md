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

## `f7de62fe`: `fleet duration_s=30 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=48`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 10018 | 5021 | 1103 | never | 12029 | 7705 | 554 | never |
| 3 | 9996 | 3586 | 14210 | never | 11972 | 5439 | 4127 | never |
| 6 | 10005 | 1651 | never | never | 12021 | 5302 | 6868 | never |
| 9 | 10015 | 2152 | never | never | 11965 | 4889 | 9200 | never |
| 12 | 9341 | 1705 | never | never | 11919 | 6455 | 10633 | never |
| 15 | 10631 | 1480 | never | never | 11874 | 5342 | 11875 | never |
| 18 | 9953 | 1282 | never | never | 11919 | 6263 | 12603 | never |
| 21 | 10000 | 1136 | never | never | 11829 | 7217 | 13068 | never |
| 24 | 10008 | 965 | never | never | 11797 | 7078 | 12954 | never |
| 27 | 10013 | 589 | never | never | 11821 | 8050 | never | never |
| 30 | 0 | 963 |  |  | 0 | 7050 |  |  |
| 33 | 0 | 1183 |  |  | 0 | 6278 |  |  |
| 36 | 0 | 2669 |  |  | 0 | 5228 |  |  |
| 39 | 0 | 409 |  |  | 0 | 724 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | never | never | never | 12 |
| The rest | 30 | never | never | never | 20 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 186955, and 124932 never ended | never | never | never | | |
| behind its caller's last | 66 | 20688 | 31532 | 57 | 60 |
| open | 298 | 5768 | 17511 | 19 | 17 |
| commit or plan | 1187 | 6042 | 18229 | 24 | 24 |
| **First read:** 259623, and 70725 never ended | 8025 | never | never | | |
| behind its caller's last | 2029 | 11282 | 18921 | 65 | 66 |
| open | 582 | 5332 | 11510 | 29 | 26 |
| commit or plan | 7.4 | 667 | 5482 | 5.5 | 8.4 |
| **Transaction:** 30327, and 26908 never ended | never | never | never | | |
| behind its caller's last | 0 | 2800 | 9196 | 3.8 | 1.6 |
| open | 876 | 3660 | 10682 | 8.2 | 3.5 |
| commit or plan | 15240 | 34719 | 36508 | 88 | 95 |
| **Warm commit, hottest table:** 48601, and 43027 never ended | never | never | never | | |
| behind its caller's last | 7668 | 18619 | 29122 | 60 | 69 |
| commit or plan | 4576 | 10434 | 20073 | 40 | 31 |
| **Warm commit, other tables:** 34051, and 30694 never ended | never | never | never | | |
| behind its caller's last | 6365 | 24744 | 32101 | 71 | 89 |
| commit or plan | 2818 | 7334 | 21328 | 29 | 11 |
| **Warm read:** 97818, and 37655 never ended | 13353 | never | never | | |
| behind its caller's last | 4118 | 12259 | 19315 | 64 | 71 |
| open | 1566 | 6466 | 10812 | 31 | 22 |
| commit or plan | 19 | 733 | 5905 | 4.6 | 7.2 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 62 | 55 |
| Transaction | 10 | 12 |
| Warm commit, hottest table | 16 | 19 |
| Warm commit, other tables | 11 | 14 |
| To the hottest table | 30 | 32 |
| Due in the start | 16 | 2.0 |
| Due in second 25 | 4.0 | 5.3 |
| Due in second 15 | 4.0 | 5.2 |
| Due in second 29 | 3.4 | 4.5 |
| From machine 31 | 3.1 | 3.3 |
| From machine 34 | 3.1 | 3.2 |
| From machine 13 | 3.1 | 3.1 |

The processes until 40 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 36 | 13 | 8.6 | 0.5 | 2.5 | 26433 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 7.2 |
| relays | 12 | 22 | 7.7 | 14 | 3.1 | 0 | 15941 |
| store | 48 | 22 | 16 | 44 | 1.0 | 415 | 20829 |
| subscribers | 128 | 1.5 | 0.8 | 1.8 | 0.2 | 0.2 | 1213 |
| upkeep | 8 | 1.3 | 0.6 | 2.2 | 0.3 | 0 | 1010 |
| writers | 128 | 15 | 5.8 | 7.6 | 0.2 | 0.4 | 11168 |

The machines until 40 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 23 | 8.1 | 21 | 5.6 | 0 | 42 | 25 | 61 | 72 | 0.8 | 0.1 | 0.2 |
| machine 2 | 22 | 8.2 | 17 | 22 | 0 | 31 | 18 | 37 | 57 | 1.4 | 0.1 | 0.2 |
| machine 0 | 29 | 8.8 | 25 | 2.1 | 0 | 34 | 43 | 45 | 102 | 2.3 | 0.1 | 0.2 |
| machine 7 | 24 | 8.2 | 23 | 3.6 | 0 | 42 | 26 | 78 | 78 | 0.3 | 0.1 | 0.2 |
| **store:** the mean of 48 | 12 | 8.5 | 30 | 5.6 | 1.0 | 43 | 18 | 22 | 38 | 0 | 9.8 | 9.4 |
| machine 57 | 9.8 | 8.6 | 19 | 36 | 1.4 | 26 | 16 | 18 | 32 | 0.1 | 9.5 | 18 |
| machine 65 | 11 | 8.4 | 27 | 4.3 | 0.8 | 49 | 23 | 25 | 40 | 0 | 9.4 | 7.1 |
| machine 76 | 12 | 8.7 | 32 | 4.0 | 1.0 | 43 | 21 | 42 | 39 | 0 | 11 | 9.4 |
| **writers:** the mean of 32 | 21 | 7.8 | 14 | 8.1 | 0 | 49 | 26 | 26 | 31 | 1.3 | 0.1 | 0.3 |
| machine 31 | 29 | 13 | 5.2 | 36 | 0 | 17 | 36 | 36 | 37 | 4.1 | 0.1 | 0.3 |
| machine 30 | 24 | 9.5 | 15 | 8.2 | 0 | 44 | 43 | 43 | 34 | 1.1 | 0.1 | 0.2 |

The requests to the store, copies included: 130709 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 14 | 492 | 21 | 3.1 |
| analysts | get lake/end | 346 | 51 | 0 | 13 |
| analysts | get lake/ends | 577 | 45 | 0 | 0.3 |
| analysts | get lake/floor | 456 | 46 | 0.3 | 1.0 |
| analysts | get lake/labels | 5543 | 40 | 1.9 | 24 |
| analysts | get lake/log | 13877 | 70 | 22 | 106 |
| analysts | get lake/permits | 24689 | 42 | 0.2 | 12957 |
| analysts | get lake/relays | 2204 | 43 | 1.6 | 608 |
| analysts | get lake/rosters | 5782 | 49 | 5.8 | 1.4 |
| analysts | get tables/checkpoints | 443 | 77 | 48 | 7.1 |
| analysts | get tables/ends | 486 | 49 | 0 | 0.1 |
| analysts | get tables/floor | 272 | 48 | 0 | 0 |
| analysts | get tables/hint | 217 | 99 | 26 | 19 |
| analysts | get tables/log | 2580 | 106 | 24 | 0.4 |
| relays | get lake/checkpoints | 1.6 | 109 | 3.1 | 0.8 |
| relays | get lake/end, for readers | 490 | 38 | 0 | 51 |
| relays | get lake/ends | 331 | 36 | 0 | 0 |
| relays | get lake/ends, for readers | 1336 | 37 | 0 | 0 |
| relays | get lake/floor, for readers | 412 | 37 | 0 | 0 |
| relays | get lake/log | 976 | 35 | 0.8 | 1.1 |
| relays | get lake/log, for readers | 3377 | 39 | 3.7 | 6.5 |
| relays | get tables/checkpoints, for readers | 382 | 79 | 53 | 13 |
| relays | get tables/end | 1363 | 39 | 0.1 | 0 |
| relays | get tables/end, for readers | 2095 | 39 | 0.1 | 0 |
| relays | get tables/ends | 1787 | 40 | 0 | 0 |
| relays | get tables/ends, for readers | 3520 | 38 | 0.1 | 0 |
| relays | get tables/floor | 1153 | 39 | 0 | 0 |
| relays | get tables/floor, for readers | 2070 | 38 | 0 | 0 |
| relays | get tables/hint | 362 | 41 | 0 | 0 |
| relays | get tables/hint, for readers | 535 | 39 | 0 | 0 |
| relays | get tables/log | 9977 | 40 | 16 | 0 |
| relays | get tables/log, for readers | 14354 | 39 | 28 | 2.1 |
| relays | get tables/packs, for readers | 15 | 91 | 5.8 | 3.2 |
| relays | put tables/checkpoints | 42 | 65 | 1.1 | 0 |
| relays | put tables/ends | 1070 | 63 | 0.1 | 0 |
| relays | put tables/hint | 81 | 63 | 1.1 | 0 |
| relays | put tables/log | 4280 | 68 | 157 | 0 |
| relays | put tables/packs | 42 | 170 | 20 | 0.3 |
| relays | voucher tables/end | 313 | 41 | 0 | 0 |
| relays | voucher tables/end, for readers | 552 | 39 | 0 | 0 |
| relays | voucher tables/permits | 754 | 64 | 0 | 0 |
| subscribers | get tables/data | 13 | 117 | 24 | 0 |
| subscribers | get tables/log | 169 | 58 | 31 | 0.2 |
| subscribers | get tables/packs | 242 | 96 | 79 | 20 |
| upkeep | get lake/checkpoints | 0.6 | 117 | 1.1 | 0.3 |
| upkeep | get lake/log | 629 | 43 | 0.8 | 1.1 |
| upkeep | get tables/ends | 323 | 43 | 0 | 0 |
| upkeep | get tables/log | 1838 | 44 | 24 | 0.8 |
| upkeep | get tables/packs | 273 | 61 | 14 | 0.8 |
| upkeep | put tables/data | 9.4 | 160 | 12 | 0 |
| writers | get lake/labels | 950 | 44 | 0 | 8.6 |
| writers | get lake/permits | 9956 | 43 | 0.1 | 5205 |
| writers | get lake/relays | 670 | 42 | 0.4 | 220 |
| writers | get lake/rosters | 2138 | 45 | 2.1 | 0.1 |
| writers | get tables/hint | 98 | 87 | 11 | 0.2 |
| writers | get tables/log | 1153 | 87 | 11 | 0.4 |
| writers | put tables/data | 2.8 | 243 | 16 | 0 |

## `f7de62fe`: `fleet duration_s=25 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=48 streams.writers=6000 streams.rate=4000 analysts.people=12000 analysts.rate=4800`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 3984 | 3636 | 309 | 1485 | 4778 | 4559 | 161 | 533 |
| 3 | 4008 | 4052 | 250 | 770 | 4807 | 4819 | 134 | 343 |
| 6 | 4010 | 3766 | 235 | 1082 | 4796 | 4579 | 130 | 608 |
| 9 | 4019 | 4189 | 311 | 1181 | 4787 | 4992 | 157 | 744 |
| 12 | 3734 | 3805 | 197 | 745 | 4786 | 4802 | 117 | 322 |
| 15 | 4244 | 4266 | 229 | 736 | 4783 | 4750 | 124 | 324 |
| 18 | 3999 | 3934 | 206 | 665 | 4832 | 4862 | 121 | 349 |
| 21 | 4004 | 3974 | 237 | 1528 | 4767 | 4697 | 133 | 363 |
| 24 | 1314 | 1694 | 493 | 1612 | 1584 | 1860 | 148 | 398 |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 5.56 | 5.69 | 5.70 | 17 |
| The rest | 25 | 25.88 | 25.93 | 25.98 | 24 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 64007, and 0 never ended | 222 | 466 | 856 | | |
| behind its caller's last | 0 | 0 | 0 | 0.6 | 5.6 |
| behind its process | 1.1 | 1.8 | 4.1 | 0.5 | 0.1 |
| open | 60 | 119 | 241 | 27 | 12 |
| upload | 0 | 0 | 0 | 0.1 | 0.4 |
| commit or plan | 153 | 363 | 741 | 71 | 82 |
| computing, within those | 1.1 | 1.9 | 3.8 | 0.5 | 0.2 |
| **First read:** 90057, and 0 never ended | 129 | 260 | 550 | | |
| behind its process | 1.2 | 2.1 | 3.7 | 0.9 | 0.2 |
| open | 119 | 246 | 525 | 94 | 95 |
| commit or plan | 3.8 | 21 | 76 | 5.6 | 5.0 |
| computing, within those | 1.6 | 3.6 | 6.8 | 1.3 | 0.6 |
| **Transaction:** 10113, and 0 never ended | 640 | 1245 | 1639 | | |
| behind its caller's last | 0 | 0 | 0 | 0.3 | 0.2 |
| behind its process | 1.1 | 1.8 | 4.1 | 0.2 | 0.1 |
| open | 85 | 155 | 304 | 13 | 6.5 |
| commit or plan | 541 | 1091 | 1546 | 87 | 93 |
| computing, within those | 3.3 | 5.5 | 9.8 | 0.5 | 0.3 |
| **Warm commit, hottest table:** 15462, and 0 never ended | 238 | 430 | 749 | | |
| behind its caller's last | 0 | 0 | 0 | 0.9 | 13 |
| behind its process | 1.1 | 1.8 | 3.9 | 0.5 | 0.1 |
| upload | 0 | 0 | 0 | 0.1 | 0.3 |
| commit or plan | 236 | 424 | 693 | 99 | 87 |
| computing, within those | 0.7 | 1.0 | 2.1 | 0.3 | 0.1 |
| **Warm commit, other tables:** 10369, and 0 never ended | 219 | 384 | 866 | | |
| behind its caller's last | 0 | 0 | 0 | 0.8 | 8.5 |
| behind its process | 1.1 | 1.8 | 4.1 | 0.5 | 0.1 |
| upload | 0 | 0 | 0 | 0.1 | 0 |
| commit or plan | 217 | 378 | 856 | 99 | 91 |
| computing, within those | 0.6 | 1.0 | 2.0 | 0.3 | 0.1 |
| **Warm read:** 29702, and 0 never ended | 146 | 245 | 427 | | |
| behind its process | 1.1 | 1.7 | 3.0 | 0.7 | 0.2 |
| open | 137 | 232 | 411 | 94 | 94 |
| commit or plan | 4.8 | 16 | 70 | 5.2 | 5.8 |
| computing, within those | 1.8 | 3.4 | 6.7 | 1.3 | 0.5 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 64 | 2.9 |
| Transaction | 10 | 97 |
| Warm commit, hottest table | 15 | 0 |
| Warm commit, other tables | 10 | 0.1 |
| To the hottest table | 30 | 78 |
| Due in the start | 19 | 38 |
| Due in second 0 | 4.0 | 29 |
| Due in second 23 | 4.0 | 28 |
| Due in second 24 | 3.9 | 23 |
| From machine 31 | 3.2 | 4.4 |
| From machine 17 | 3.1 | 4.3 |
| From machine 21 | 3.1 | 3.9 |

The processes until 26 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 12 | 3.0 | 1.2 | 0.2 | 1.6 | 3932 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 4.6 |
| relays | 12 | 15 | 6.0 | 5.9 | 2.8 | 0.1 | 5351 |
| store | 48 | 20 | 17 | 34 | 1.1 | 810 | 9456 |
| subscribers | 128 | 3.0 | 0.8 | 0.4 | 0.4 | 0.6 | 989 |
| upkeep | 8 | 2.9 | 1.0 | 1.9 | 0.7 | 0 | 1011 |
| writers | 128 | 11 | 2.6 | 1.2 | 0.2 | 0.8 | 3455 |

The machines until 26 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 15 | 6.3 | 17 | 5.0 | 0 | 56 | 22 | 66 | 46 | 0 | 0 | 0.1 |
| machine 5 | 27 | 8.1 | 22 | 1.8 | 0 | 41 | 54 | 119 | 62 | 0.1 | 0 | 0.1 |
| machine 7 | 26 | 8.2 | 22 | 2.8 | 0 | 41 | 48 | 163 | 64 | 0 | 0 | 0 |
| **store:** the mean of 48 | 10 | 8.8 | 26 | 4.9 | 1.6 | 49 | 33 | 35 | 29 | 0 | 19 | 14 |
| machine 55 | 15 | 11 | 33 | 5.4 | 2.0 | 33 | 35 | 35 | 29 | 0 | 18 | 19 |
| machine 48 | 8.4 | 8.7 | 24 | 0.3 | 1.1 | 58 | 49 | 57 | 34 | 0 | 19 | 10 |
| **writers:** the mean of 32 | 11 | 2.8 | 8.9 | 4.7 | 0 | 72 | 27 | 27 | 14 | 0 | 0 | 0.2 |
| machine 32 | 24 | 7.9 | 13 | 11 | 0 | 45 | 64 | 64 | 20 | 0.1 | 0.2 | 0.4 |
| machine 31 | 15 | 3.9 | 10 | 1.1 | 0 | 70 | 70 | 70 | 22 | 0 | 0 | 0 |

The requests to the store, copies included: 55478 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 2600 | 30 | 0.9 | 0 |
| analysts | get lake/relays | 970 | 31 | 0.9 | 52 |
| analysts | get lake/rosters | 1466 | 30 | 1.5 | 0 |
| relays | get lake/checkpoints | 2.0 | 138 | 5.0 | 1.0 |
| relays | get lake/end | 120 | 29 | 0 | 1.3 |
| relays | get lake/end, for readers | 395 | 30 | 0 | 7.1 |
| relays | get lake/ends | 393 | 29 | 0 | 0 |
| relays | get lake/ends, for readers | 1255 | 29 | 0 | 0 |
| relays | get lake/floor | 122 | 29 | 0 | 0 |
| relays | get lake/floor, for readers | 370 | 29 | 0 | 0 |
| relays | get lake/log | 993 | 29 | 0.9 | 0 |
| relays | get lake/log, for readers | 3531 | 30 | 3.9 | 0 |
| relays | get lake/probes | 208 | 29 | 0 | 0 |
| relays | get tables/checkpoints, for readers | 406 | 35 | 16 | 5.1 |
| relays | get tables/end | 1063 | 30 | 0 | 0 |
| relays | get tables/end, for readers | 844 | 29 | 0 | 0 |
| relays | get tables/ends | 1144 | 30 | 0 | 0 |
| relays | get tables/ends, for readers | 1003 | 29 | 0 | 0 |
| relays | get tables/floor | 1268 | 29 | 0 | 0 |
| relays | get tables/floor, for readers | 1015 | 30 | 0 | 0 |
| relays | get tables/hint | 470 | 30 | 0 | 0 |
| relays | get tables/hint, for readers | 254 | 29 | 0 | 0 |
| relays | get tables/inbox | 188 | 30 | 0 | 0 |
| relays | get tables/log | 10129 | 30 | 16 | 0 |
| relays | get tables/log, for readers | 7009 | 30 | 2.7 | 0 |
| relays | put lake/log | 147 | 54 | 0.3 | 0 |
| relays | put tables/checkpoints | 76 | 55 | 1.7 | 0 |
| relays | put tables/end | 134 | 53 | 0 | 0 |
| relays | put tables/ends | 1418 | 54 | 0.1 | 0 |
| relays | put tables/log | 6340 | 57 | 292 | 0 |
| relays | put tables/packs | 77 | 87 | 37 | 0 |
| relays | voucher tables/end | 457 | 30 | 0 | 0 |
| relays | voucher tables/end, for readers | 313 | 30 | 0 | 0 |
| relays | voucher tables/permits | 887 | 54 | 0 | 0 |
| subscribers | get tables/data | 32 | 91 | 60 | 0 |
| subscribers | get tables/log | 89 | 42 | 38 | 0 |
| subscribers | get tables/packs | 594 | 50 | 233 | 112 |
| upkeep | get lake/checkpoints | 1.4 | 103 | 2.7 | 0.7 |
| upkeep | get lake/log | 248 | 29 | 0.4 | 0 |
| upkeep | get tables/data | 3.3 | 83 | 5.3 | 0 |
| upkeep | get tables/end | 183 | 30 | 0 | 0 |
| upkeep | get tables/ends | 369 | 29 | 0 | 0 |
| upkeep | get tables/floor | 234 | 29 | 0 | 0 |
| upkeep | get tables/hint | 183 | 30 | 0 | 0 |
| upkeep | get tables/log | 3431 | 34 | 59 | 1.0 |
| upkeep | get tables/packs | 777 | 43 | 33 | 0.1 |
| upkeep | put tables/data | 15 | 122 | 37 | 0 |
| writers | get lake/labels | 607 | 33 | 0 | 0 |
| writers | get lake/relays | 435 | 33 | 0.4 | 16 |
| writers | get lake/rosters | 629 | 33 | 0.6 | 0 |
| writers | put tables/data | 4.4 | 170 | 25 | 0 |

## `f7de62fe`, with one relay starved: `fleet duration_s=25 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=48 streams.writers=6000 streams.rate=4000 analysts.people=12000 analysts.rate=4800`; machines: 92

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 4014 | 2419 | 755 | never | 4809 | 3753 | 371 | never |
| 3 | 3996 | 3182 | 987 | never | 4788 | 4274 | 409 | never |
| 6 | 3979 | 2044 | 5565 | never | 4818 | 4196 | 484 | never |
| 9 | 3998 | 1039 | never | never | 4794 | 4181 | 419 | never |
| 12 | 3779 | 936 | never | never | 4844 | 4196 | 406 | never |
| 15 | 4241 | 814 | never | never | 4776 | 4366 | 367 | never |
| 18 | 4003 | 917 | never | never | 4773 | 4417 | 354 | never |
| 21 | 3983 | 915 | never | never | 4806 | 4492 | 384 | never |
| 24 | 1347 | 440 | never | never | 1611 | 2542 | 350 | never |
| 27 | 0 | 461 |  |  | 0 | 279 |  |  |
| 30 | 0 | 930 |  |  | 0 | 79 |  |  |
| 33 | 0 | 209 |  |  | 0 | 27 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | never | never | never | 39 |
| The rest | 25 | never | never | never | 19 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 63980, and 30737 never ended | 19811 | never | never | | |
| behind its caller's last | 0 | 8890 | 20813 | 56 | 72 |
| open | 75 | 251 | 2974 | 4.9 | 4.3 |
| commit or plan | 832 | 4370 | 8961 | 39 | 24 |
| **First read:** 90192, and 6349 never ended | 373 | 4572 | never | | |
| behind its caller's last | 0 | 785 | 6027 | 41 | 81 |
| behind its process | 1.1 | 2.1 | 7.4 | 0.2 | 0 |
| open | 317 | 685 | 3643 | 55 | 18 |
| commit or plan | 3.2 | 26 | 680 | 3.2 | 1.3 |
| computing, within those | 1.6 | 3.8 | 9.1 | 0.3 | 0 |
| **Transaction:** 9961, and 8244 never ended | never | never | never | | |
| behind its caller's last | 0 | 2837 | 11382 | 5.4 | 1.6 |
| open | 145 | 763 | 4437 | 3.1 | 1.9 |
| commit or plan | 10757 | 25470 | 31472 | 91 | 96 |
| **Warm commit, hottest table:** 15818, and 10368 never ended | never | never | never | | |
| behind its caller's last | 1232 | 10818 | 20245 | 61 | 83 |
| commit or plan | 2253 | 4781 | 6203 | 39 | 17 |
| **Warm commit, other tables:** 10262, and 7754 never ended | never | never | never | | |
| behind its caller's last | 2628 | 12562 | 20912 | 59 | 83 |
| commit or plan | 2976 | 5376 | 8441 | 41 | 17 |
| **Warm read:** 29865, and 3303 never ended | 423 | never | never | | |
| behind its caller's last | 0 | 1129 | 6406 | 40 | 66 |
| behind its process | 1.0 | 1.7 | 6.0 | 0.1 | 0 |
| open | 363 | 617 | 5032 | 58 | 33 |
| commit or plan | 4.4 | 24 | 496 | 2.1 | 1.3 |
| computing, within those | 2.3 | 4.2 | 11 | 0.3 | 0 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 64 | 54 |
| Transaction | 10.0 | 14 |
| Warm commit, hottest table | 16 | 18 |
| Warm commit, other tables | 10 | 14 |
| To the hottest table | 30 | 32 |
| Due in the start | 19 | 2.6 |
| Due in second 24 | 4.0 | 7.1 |
| Due in second 22 | 4.0 | 6.9 |
| Due in second 21 | 4.0 | 6.9 |
| From machine 31 | 3.1 | 3.3 |
| From machine 17 | 3.1 | 3.2 |
| From machine 37 | 3.2 | 3.2 |

The processes until 35 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 10 | 2.7 | 1.1 | 0.2 | 1.2 | 10510 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 20 |
| relays | 12 | 11 | 4.9 | 5.6 | 2.1 | 0 | 12890 |
| store | 48 | 13 | 10 | 12 | 0.7 | 288 | 18947 |
| subscribers | 128 | 1.1 | 0.4 | 0.3 | 0.1 | 0.2 | 1227 |
| upkeep | 8 | 0.8 | 0.2 | 0.4 | 0.2 | 0 | 824 |
| writers | 128 | 5.9 | 1.8 | 1.0 | 0.1 | 0.3 | 6280 |

The machines until 35 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 11 | 5.1 | 13 | 11 | 0 | 59 | 14 | 35 | 34 | 0.1 | 0 | 0.1 |
| machine 9 | 16 | 7.5 | 0 | 63 | 0 | 13 | 16 | 16 | 30 | 1.4 | 0 | 0.1 |
| machine 5 | 20 | 6.5 | 22 | 1.6 | 0 | 50 | 32 | 93 | 57 | 0 | 0 | 0.1 |
| **store:** the mean of 48 | 6.7 | 5.4 | 17 | 5.5 | 0.9 | 64 | 10 | 10 | 18 | 0 | 6.9 | 7.6 |
| machine 72 | 6.1 | 6.6 | 16 | 25 | 1.5 | 45 | 8.8 | 8.8 | 17 | 0 | 6.4 | 16 |
| machine 51 | 6.5 | 5.1 | 17 | 0.5 | 0.7 | 70 | 15 | 15 | 21 | 0 | 7.3 | 5.0 |
| machine 52 | 6.9 | 5.5 | 17 | 0.7 | 0.8 | 70 | 14 | 16 | 20 | 0 | 6.9 | 5.6 |
| **writers:** the mean of 32 | 6.9 | 2.0 | 6.1 | 5.5 | 0 | 79 | 10 | 10 | 9.2 | 0.1 | 0 | 0 |
| machine 31 | 10 | 5.2 | 0.9 | 54 | 0 | 30 | 18 | 18 | 9.7 | 0.2 | 0 | 0 |
| machine 25 | 8.7 | 2.2 | 7.2 | 2.0 | 0 | 80 | 21 | 21 | 12 | 0.1 | 0 | 0 |

The requests to the store, copies included: 44112 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 2634 | 31 | 0.9 | 0 |
| analysts | get lake/permits | 548 | 29 | 0 | 0 |
| analysts | get lake/relays | 985 | 33 | 0.9 | 53 |
| analysts | get lake/rosters | 1525 | 32 | 1.5 | 0 |
| analysts | get tables/checkpoints | 275 | 30 | 5.7 | 0 |
| relays | get lake/checkpoints | 2.0 | 180 | 5.1 | 1.0 |
| relays | get lake/end | 280 | 33 | 0 | 1.9 |
| relays | get lake/end, for readers | 473 | 31 | 0 | 7.4 |
| relays | get lake/ends | 588 | 30 | 0 | 0 |
| relays | get lake/ends, for readers | 1325 | 30 | 0 | 0 |
| relays | get lake/floor | 231 | 29 | 0 | 0 |
| relays | get lake/floor, for readers | 442 | 30 | 0 | 0 |
| relays | get lake/log | 1312 | 43 | 7.5 | 0 |
| relays | get lake/log, for readers | 1270 | 35 | 3.2 | 0 |
| relays | get lake/probes | 203 | 34 | 0 | 0 |
| relays | get tables/checkpoints, for readers | 143 | 40 | 2.8 | 0.3 |
| relays | get tables/end | 1248 | 36 | 0 | 0 |
| relays | get tables/end, for readers | 905 | 33 | 0 | 0 |
| relays | get tables/ends | 1017 | 38 | 0 | 0 |
| relays | get tables/ends, for readers | 1095 | 33 | 0 | 0 |
| relays | get tables/floor | 859 | 37 | 0 | 0 |
| relays | get tables/floor, for readers | 917 | 33 | 0 | 0 |
| relays | get tables/hint | 315 | 40 | 0 | 0 |
| relays | get tables/hint, for readers | 260 | 32 | 0 | 0 |
| relays | get tables/inbox | 112 | 42 | 0.1 | 0 |
| relays | get tables/log | 7488 | 34 | 11 | 0 |
| relays | get tables/log, for readers | 6462 | 36 | 13 | 4.1 |
| relays | get tables/packs, for readers | 7.2 | 88 | 2.4 | 2.2 |
| relays | put tables/ends | 827 | 61 | 0.1 | 0 |
| relays | put tables/hint | 64 | 56 | 1.0 | 0 |
| relays | put tables/log | 3658 | 59 | 156 | 0 |
| relays | put tables/packs | 15 | 99 | 7.3 | 0 |
| relays | voucher tables/end | 291 | 40 | 0 | 0 |
| relays | voucher tables/end, for readers | 279 | 32 | 0 | 0 |
| relays | voucher tables/permits | 587 | 83 | 0 | 0 |
| subscribers | get lake/rosters | 89 | 37 | 0.1 | 0 |
| subscribers | get tables/data | 12 | 86 | 22 | 0 |
| subscribers | get tables/log | 128 | 43 | 25 | 0 |
| subscribers | get tables/packs | 103 | 61 | 38 | 8.1 |
| upkeep | get lake/checkpoints | 0.7 | 148 | 1.9 | 0.4 |
| upkeep | get lake/log | 114 | 30 | 0.4 | 0 |
| upkeep | get tables/end | 147 | 33 | 0 | 0 |
| upkeep | get tables/ends | 279 | 31 | 0 | 0 |
| upkeep | get tables/floor | 193 | 30 | 0 | 0 |
| upkeep | get tables/hint | 150 | 34 | 0 | 0 |
| upkeep | get tables/log | 1550 | 33 | 17 | 0.2 |
| upkeep | get tables/packs | 139 | 50 | 7.1 | 0.5 |
| upkeep | put tables/data | 3.6 | 108 | 7.1 | 0 |
| writers | get lake/labels | 476 | 37 | 0 | 0 |
| writers | get lake/permits | 608 | 30 | 0 | 0 |
| writers | get lake/relays | 334 | 36 | 0.3 | 17 |
| writers | get lake/rosters | 573 | 34 | 0.6 | 0 |
| writers | put tables/data | 1.5 | 195 | 8.3 | 0 |

## `19af0ad0`: `fleet duration_s=25 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=43`; machines: 83

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 9997 | 5486 | 969 | never | 12007 | 8326 | 437 | 6013 |
| 3 | 10007 | 3145 | 11472 | never | 11938 | 8762 | 1429 | never |
| 6 | 9984 | 515 | never | never | 12001 | 8707 | 2533 | never |
| 9 | 10022 | 2477 | never | never | 12008 | 8712 | 3326 | never |
| 12 | 9339 | 2644 | never | never | 11993 | 8360 | 4583 | never |
| 15 | 10686 | 2342 | never | never | 11989 | 8305 | 6510 | never |
| 18 | 9990 | 1885 | never | never | 11979 | 7377 | 8384 | never |
| 21 | 9987 | 448 | never | never | 12015 | 6144 | 7241 | never |
| 24 | 3368 | 892 | never | never | 4033 | 5229 | 5967 | never |
| 27 | 0 | 474 |  |  | 0 | 7524 |  |  |
| 30 | 0 | 1854 |  |  | 0 | 5670 |  |  |
| 33 | 0 | 1012 |  |  | 0 | 1122 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | never | never | never | 18 |
| The rest | 25 | never | never | never | 34 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 159734, and 101497 never ended | never | never | never | | |
| behind its caller's last | 0 | 12376 | 23011 | 55 | 69 |
| open | 219 | 2267 | 8784 | 13 | 16 |
| commit or plan | 866 | 6749 | 9608 | 32 | 15 |
| **First read:** 225583, and 37157 never ended | 3141 | never | never | | |
| behind its caller's last | 0 | 6363 | 13214 | 47 | 63 |
| open | 914 | 4446 | 8568 | 48 | 28 |
| commit or plan | 14 | 232 | 3709 | 4.5 | 8.7 |
| computing, within those | 2.2 | 8.3 | 23 | 0.1 | 0 |
| **Transaction:** 25361, and 24448 never ended | never | never | never | | |
| behind its caller's last | 0 | 0 | 12003 | 2.9 | 0 |
| open | 398 | 2207 | 4805 | 8.5 | 2.6 |
| commit or plan | 12111 | 18922 | 30910 | 89 | 97 |
| **Warm commit, hottest table:** 39194, and 31971 never ended | never | never | never | | |
| behind its caller's last | 8878 | 18846 | 24121 | 61 | 85 |
| commit or plan | 5685 | 10367 | 15970 | 39 | 15 |
| **Warm commit, other tables:** 25850, and 22704 never ended | never | never | never | | |
| behind its caller's last | 7227 | 18666 | 24082 | 72 | 86 |
| commit or plan | 3033 | 5889 | 10722 | 28 | 14 |
| **Warm read:** 74307, and 10021 never ended | 4047 | never | never | | |
| behind its caller's last | 1090 | 8293 | 14186 | 63 | 69 |
| open | 1056 | 3175 | 7275 | 33 | 20 |
| commit or plan | 25 | 262 | 3072 | 3.7 | 10 |
| computing, within those | 3.9 | 12 | 25 | 0.1 | 0 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 64 | 56 |
| Transaction | 10 | 14 |
| Warm commit, hottest table | 16 | 18 |
| Warm commit, other tables | 10 | 13 |
| To the hottest table | 30 | 31 |
| Due in the start | 19 | 4.6 |
| Due in second 15 | 4.8 | 6.5 |
| Due in second 24 | 4.0 | 5.6 |
| Due in second 22 | 4.0 | 5.6 |
| From machine 28 | 3.9 | 4.0 |
| From machine 25 | 3.9 | 4.0 |
| From machine 26 | 3.9 | 3.9 |

The processes until 35 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 34 | 12 | 13 | 0.4 | 2.7 | 22882 |
| observer | 1 | 0 | 0 | 0 | 0.1 | 0 | 29 |
| relays | 12 | 21 | 7.8 | 15 | 3.4 | 0.1 | 14729 |
| store | 43 | 17 | 17 | 15 | 1.0 | 507 | 17030 |
| subscribers | 128 | 1.7 | 1.1 | 2.4 | 0.2 | 0.3 | 1394 |
| upkeep | 8 | 1.2 | 0.6 | 2.2 | 0.3 | 0 | 909 |
| writers | 128 | 12 | 5.2 | 11 | 0.2 | 0.4 | 8650 |

The machines until 35 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 22 | 8.1 | 19 | 10 | 0 | 41 | 32 | 90 | 63 | 0.9 | 0.2 | 0.5 |
| machine 6 | 24 | 9.0 | 20 | 19 | 0 | 28 | 44 | 51 | 68 | 2.7 | 0.2 | 1.1 |
| machine 7 | 28 | 10 | 23 | 0.4 | 0 | 38 | 62 | 122 | 94 | 1.4 | 0.2 | 0.2 |
| machine 1 | 24 | 8.0 | 22 | 2.1 | 0 | 43 | 37 | 128 | 70 | 0.5 | 0.2 | 0.3 |
| **store:** the mean of 43 | 6.6 | 6.5 | 17 | 11 | 1.0 | 57 | 22 | 31 | 32 | 0 | 13 | 13 |
| machine 59 | 6.0 | 6.9 | 13 | 40 | 1.4 | 33 | 18 | 26 | 26 | 0.1 | 12 | 26 |
| machine 53 | 6.3 | 6.1 | 15 | 0.5 | 0.8 | 71 | 27 | 32 | 33 | 0 | 13 | 9.1 |
| machine 57 | 9.1 | 7.6 | 20 | 10 | 1.2 | 52 | 25 | 46 | 32 | 0 | 13 | 15 |
| **writers:** the mean of 28 | 22 | 8.3 | 12 | 13 | 0 | 45 | 47 | 47 | 29 | 1.9 | 0.4 | 0.6 |
| machine 16 | 24 | 9.9 | 5.8 | 35 | 0 | 25 | 41 | 41 | 29 | 2.3 | 0.2 | 0.8 |
| machine 33 | 18 | 9.7 | 11 | 24 | 0 | 37 | 61 | 61 | 27 | 1.9 | 0.2 | 0.2 |

The requests to the store, copies included: 117309 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 34 | 53 | 5.2 | 2.0 |
| analysts | get lake/ends | 339 | 45 | 0 | 0 |
| analysts | get lake/floor | 292 | 62 | 0.2 | 0 |
| analysts | get lake/labels | 3128 | 62 | 0.3 | 52 |
| analysts | get lake/log | 4554 | 52 | 25 | 0 |
| analysts | get lake/permits | 13205 | 46 | 0.2 | 944 |
| analysts | get lake/rosters | 12637 | 53 | 11 | 0 |
| analysts | get tables/checkpoints | 2008 | 49 | 222 | 11 |
| analysts | get tables/ends | 422 | 45 | 0 | 0 |
| analysts | get tables/floor | 286 | 55 | 0 | 0 |
| analysts | get tables/hint | 179 | 59 | 13 | 11 |
| analysts | get tables/log | 2791 | 56 | 18 | 0 |
| relays | get lake/checkpoints | 2.3 | 166 | 4.2 | 1.1 |
| relays | get lake/end, for readers | 370 | 43 | 0 | 0.2 |
| relays | get lake/ends | 283 | 44 | 0 | 0 |
| relays | get lake/ends, for readers | 1096 | 46 | 0 | 0.2 |
| relays | get lake/floor, for readers | 398 | 72 | 0 | 0.1 |
| relays | get lake/log | 860 | 58 | 2.8 | 0.4 |
| relays | get lake/log, for readers | 2128 | 53 | 8.7 | 1.6 |
| relays | get tables/checkpoints, for readers | 350 | 100 | 32 | 19 |
| relays | get tables/end | 1718 | 59 | 0.1 | 1.1 |
| relays | get tables/end, for readers | 2407 | 57 | 0.1 | 1.5 |
| relays | get tables/ends | 2104 | 58 | 0 | 2.0 |
| relays | get tables/ends, for readers | 4208 | 53 | 0.1 | 3.7 |
| relays | get tables/floor | 1578 | 57 | 0 | 0.8 |
| relays | get tables/floor, for readers | 2493 | 54 | 0 | 1.8 |
| relays | get tables/hint | 531 | 63 | 0 | 0.1 |
| relays | get tables/hint, for readers | 650 | 61 | 0 | 0.6 |
| relays | get tables/inbox | 239 | 62 | 9.2 | 0.8 |
| relays | get tables/log | 10756 | 60 | 19 | 7.8 |
| relays | get tables/log, for readers | 16064 | 58 | 31 | 17 |
| relays | get tables/packs, for readers | 47 | 135 | 16 | 14 |
| relays | put tables/ends | 1202 | 77 | 0.1 | 0.8 |
| relays | put tables/hint | 88 | 77 | 1.6 | 0 |
| relays | put tables/inbox | 21 | 131 | 15 | 0.1 |
| relays | put tables/log | 4180 | 82 | 151 | 2.2 |
| relays | put tables/packs | 106 | 207 | 54 | 0.5 |
| relays | voucher tables/end | 388 | 61 | 0 | 0.1 |
| relays | voucher tables/end, for readers | 657 | 61 | 0 | 0.4 |
| relays | voucher tables/permits | 1148 | 95 | 0 | 0 |
| subscribers | get lake/rosters | 363 | 47 | 0.3 | 0 |
| subscribers | get tables/data | 20 | 107 | 38 | 0.1 |
| subscribers | get tables/log | 63 | 49 | 4.9 | 0 |
| subscribers | get tables/packs | 639 | 187 | 248 | 43 |
| upkeep | get lake/checkpoints | 0.7 | 107 | 1.4 | 0.4 |
| upkeep | get lake/log | 619 | 46 | 3.1 | 0 |
| upkeep | get tables/ends | 334 | 43 | 0 | 0 |
| upkeep | get tables/log | 1772 | 49 | 20 | 1.3 |
| upkeep | get tables/packs | 430 | 71 | 20 | 1.2 |
| upkeep | put tables/data | 4.9 | 146 | 12 | 0 |
| writers | get lake/labels | 1340 | 65 | 0 | 23 |
| writers | get lake/permits | 7374 | 44 | 0.1 | 362 |
| writers | get lake/rosters | 5038 | 53 | 4.6 | 0 |
| writers | get tables/hint | 52 | 45 | 2.7 | 1.0 |
| writers | get tables/log | 651 | 45 | 5.1 | 0 |
| writers | put tables/data | 3.1 | 294 | 17 | 0 |

## `19af0ad0`: `fleet duration_s=20 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=43 streams.multi_table_share=0`; machines: 83

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 9995 | 7954 | 361 | 1705 | 12132 | 10258 | 241 | 1639 |
| 2 | 9952 | 9035 | 335 | 2797 | 11997 | 10751 | 255 | 2479 |
| 4 | 10033 | 8775 | 527 | 3812 | 11990 | 10814 | 356 | 3728 |
| 6 | 10004 | 8104 | 1056 | 8358 | 11958 | 10533 | 610 | 11300 |
| 8 | 10030 | 7576 | 1920 | 20477 | 12061 | 9536 | 1248 | never |
| 10 | 9966 | 6802 | 2857 | never | 12018 | 8232 | 2293 | never |
| 12 | 9990 | 6596 | 5450 | never | 11904 | 7240 | 4211 | never |
| 14 | 9994 | 5698 | 8267 | never | 12028 | 6614 | 5499 | never |
| 16 | 9995 | 4562 | 9784 | never | 12040 | 7154 | 6247 | never |
| 18 | 10002 | 4662 | 9390 | never | 12043 | 6986 | 6160 | never |
| 20 | 0 | 3912 |  |  | 0 | 5591 |  |  |
| 22 | 0 | 3248 |  |  | 0 | 4451 |  |  |
| 24 | 0 | 3116 |  |  | 0 | 4246 |  |  |
| 26 | 0 | 4354 |  |  | 0 | 4549 |  |  |
| 28 | 0 | 5478 |  |  | 0 | 3398 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 9.04 | 10.06 | 10.71 | 18 |
| The rest | 20 | never | never | never | 34 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 153655, and 14069 never ended | 1490 | 16636 | never | | |
| behind its caller's last | 0 | 6642 | 13944 | 51 | 47 |
| open | 247 | 2602 | 10794 | 34 | 41 |
| commit or plan | 195 | 1081 | 5488 | 16 | 12 |
| **First read:** 188504, and 14256 never ended | 1168 | 12772 | never | | |
| behind its caller's last | 0 | 3470 | 11314 | 35 | 38 |
| behind its process | 1.2 | 5.2 | 38 | 0.1 | 0 |
| open | 500 | 4198 | 10276 | 56 | 50 |
| commit or plan | 22 | 411 | 5024 | 8.8 | 12 |
| computing, within those | 2.1 | 8.8 | 27 | 0.2 | 0.1 |
| **Warm commit, hottest table:** 30652, and 3607 never ended | 2625 | never | never | | |
| behind its caller's last | 449 | 8901 | 14613 | 65 | 88 |
| commit or plan | 1026 | 2669 | 6490 | 35 | 12 |
| **Warm commit, other tables:** 15611, and 2494 never ended | 3927 | never | never | | |
| behind its caller's last | 507 | 9796 | 14910 | 63 | 59 |
| commit or plan | 405 | 5169 | 13246 | 37 | 41 |
| **Warm read:** 51838, and 5382 never ended | 1625 | never | never | | |
| behind its caller's last | 0 | 7085 | 12576 | 55 | 48 |
| open | 254 | 3105 | 9203 | 34 | 42 |
| commit or plan | 56 | 819 | 5087 | 11 | 10 |
| computing, within those | 3.0 | 13 | 35 | 0.2 | 0.1 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 77 | 70 |
| Warm commit, hottest table | 15 | 18 |
| Warm commit, other tables | 7.8 | 12 |
| To the hottest table | 25 | 24 |
| Due in the start | 24 | 0 |
| Due in second 19 | 5.0 | 19 |
| Due in second 18 | 5.0 | 17 |
| Due in second 17 | 5.0 | 15 |
| From machine 28 | 3.9 | 8.1 |
| From machine 26 | 3.9 | 7.6 |
| From machine 27 | 3.9 | 7.5 |

The processes until 30 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 33 | 11 | 22 | 0.4 | 2.6 | 7431 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 3.8 |
| relays | 12 | 19 | 8.6 | 18 | 2.6 | 0 | 4587 |
| store | 43 | 22 | 19 | 20 | 1.4 | 868 | 6967 |
| subscribers | 128 | 3.7 | 1.3 | 4.4 | 0.4 | 0.8 | 831 |
| upkeep | 8 | 2.7 | 1.0 | 6.9 | 1.4 | 0 | 622 |
| writers | 128 | 20 | 7.0 | 20 | 0.3 | 1.2 | 4538 |

The machines until 30 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 20 | 8.9 | 19 | 12 | 0 | 40 | 35 | 110 | 78 | 1.6 | 0 | 0.2 |
| machine 11 | 18 | 10 | 13 | 38 | 0 | 21 | 25 | 78 | 66 | 3.1 | 0 | 0 |
| machine 5 | 19 | 8.8 | 24 | 0.7 | 0.1 | 47 | 64 | 128 | 110 | 1.9 | 0 | 0.8 |
| machine 2 | 22 | 9.1 | 21 | 6.8 | 0 | 42 | 43 | 147 | 89 | 1.1 | 0 | 0 |
| **store:** the mean of 43 | 8.7 | 7.5 | 22 | 7.8 | 1.2 | 52 | 40 | 57 | 42 | 0 | 22 | 14 |
| machine 81 | 5.1 | 8.0 | 16 | 35 | 1.6 | 34 | 41 | 58 | 32 | 0.1 | 22 | 26 |
| machine 82 | 8.1 | 8.0 | 23 | 6.2 | 1.2 | 53 | 51 | 68 | 44 | 0 | 22 | 14 |
| machine 44 | 8.0 | 7.3 | 21 | 0.9 | 1.3 | 61 | 48 | 74 | 43 | 0 | 23 | 12 |
| **writers:** the mean of 28 | 27 | 9.1 | 13 | 14 | 0 | 37 | 70 | 70 | 41 | 2.2 | 0 | 0.2 |
| machine 21 | 27 | 11 | 6.3 | 37 | 0 | 19 | 56 | 56 | 50 | 3.5 | 0 | 0.4 |
| machine 22 | 34 | 11 | 13 | 9.1 | 0 | 33 | 103 | 103 | 37 | 1.0 | 0 | 0.3 |

The requests to the store, copies included: 186028 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 146 | 73 | 25 | 7.3 |
| analysts | get lake/labels | 3455 | 57 | 0.4 | 25 |
| analysts | get lake/permits | 32802 | 52 | 0.2 | 11947 |
| analysts | get lake/rosters | 15391 | 57 | 15 | 0 |
| analysts | get tables/checkpoints | 2296 | 80 | 430 | 88 |
| analysts | get tables/ends | 838 | 52 | 0 | 0 |
| analysts | get tables/floor | 481 | 48 | 0 | 0 |
| analysts | get tables/hint | 334 | 67 | 20 | 2.4 |
| analysts | get tables/hint2 | 36 | 67 | 4.3 | 0 |
| analysts | get tables/log | 5538 | 69 | 39 | 0 |
| relays | get lake/checkpoints | 2.4 | 123 | 6.2 | 1.2 |
| relays | get tables/checkpoints, for readers | 582 | 53 | 31 | 7.5 |
| relays | get tables/end | 2530 | 45 | 0.1 | 0 |
| relays | get tables/end, for readers | 3213 | 44 | 0.1 | 0 |
| relays | get tables/ends | 4789 | 44 | 0.1 | 0 |
| relays | get tables/ends, for readers | 6284 | 43 | 0.1 | 0 |
| relays | get tables/floor | 2710 | 43 | 0 | 0 |
| relays | get tables/floor, for readers | 3632 | 43 | 0 | 0 |
| relays | get tables/hint | 844 | 45 | 0 | 0 |
| relays | get tables/hint, for readers | 830 | 46 | 0 | 0 |
| relays | get tables/log | 20110 | 46 | 37 | 0.1 |
| relays | get tables/log, for readers | 24707 | 45 | 38 | 0 |
| relays | put tables/checkpoints | 91 | 70 | 3.0 | 0 |
| relays | put tables/ends | 1566 | 69 | 0.1 | 0 |
| relays | put tables/hint | 141 | 71 | 1.1 | 0 |
| relays | put tables/log | 5561 | 74 | 278 | 0.5 |
| relays | put tables/packs | 244 | 92 | 120 | 0 |
| relays | voucher tables/end | 666 | 45 | 0 | 0 |
| relays | voucher tables/end, for readers | 888 | 46 | 0 | 0 |
| relays | voucher tables/permits | 1290 | 67 | 0 | 0.1 |
| subscribers | get tables/data | 78 | 113 | 147 | 0.1 |
| subscribers | get tables/log | 178 | 52 | 25 | 0.1 |
| subscribers | get tables/packs | 1165 | 90 | 502 | 135 |
| upkeep | get lake/checkpoints | 0.9 | 123 | 2.3 | 0.5 |
| upkeep | get tables/checkpoints | 28 | 55 | 2.4 | 0.8 |
| upkeep | get tables/data | 4.3 | 355 | 6.6 | 0.5 |
| upkeep | get tables/log | 2996 | 61 | 60 | 2.4 |
| upkeep | get tables/packs | 1531 | 133 | 80 | 5.4 |
| upkeep | put tables/data | 21 | 258 | 55 | 0.2 |
| writers | get lake/labels | 1619 | 57 | 0 | 9.8 |
| writers | get lake/permits | 19095 | 46 | 0.1 | 7452 |
| writers | get lake/rosters | 8452 | 51 | 8.4 | 0 |
| writers | get tables/ends | 695 | 43 | 0 | 0 |
| writers | get tables/hint | 268 | 49 | 11 | 1.1 |
| writers | get tables/hint2 | 18 | 53 | 2.0 | 0 |
| writers | get tables/log | 3378 | 53 | 34 | 0 |
| writers | put tables/data | 8.9 | 271 | 50 | 0.1 |

## `fa67e32f`: `fleet duration_s=25 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=52 streams.writers=4500 streams.rate=3000 analysts.people=9000 analysts.rate=3600`; machines: 96

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 2986 | 2604 | 363 | 1464 | 3599 | 3380 | 158 | 569 |
| 3 | 3021 | 2977 | 360 | 1328 | 3596 | 3628 | 154 | 558 |
| 6 | 2987 | 3127 | 274 | 1104 | 3620 | 3630 | 152 | 542 |
| 9 | 3003 | 2963 | 263 | 1244 | 3596 | 3613 | 134 | 472 |
| 12 | 2813 | 2875 | 192 | 1444 | 3604 | 3480 | 128 | 623 |
| 15 | 3190 | 3121 | 284 | 1165 | 3605 | 3686 | 148 | 496 |
| 18 | 3005 | 3068 | 241 | 1053 | 3583 | 3595 | 143 | 531 |
| 21 | 2993 | 2431 | 391 | 2520 | 3588 | 3476 | 171 | 1257 |
| 24 | 996 | 1827 | 391 | 1227 | 1211 | 1514 | 201 | 750 |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 6.22 | 6.23 | 6.42 | 27 |
| The rest | 25 | 25.64 | 25.68 | 25.79 | 30 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 47918, and 0 never ended | 273 | 610 | 1228 | | |
| behind its caller's last | 0 | 0 | 338 | 2.8 | 22 |
| behind its process | 1.1 | 1.9 | 7.4 | 0.4 | 0.1 |
| open | 68 | 150 | 307 | 25 | 15 |
| commit or plan | 180 | 483 | 950 | 71 | 62 |
| computing, within those | 1.0 | 1.8 | 4.0 | 0.4 | 0.1 |
| **First read:** 67625, and 0 never ended | 147 | 320 | 657 | | |
| behind its process | 1.2 | 2.3 | 7.1 | 0.8 | 0.2 |
| open | 134 | 295 | 613 | 92 | 89 |
| commit or plan | 4.4 | 36 | 118 | 7.2 | 10 |
| computing, within those | 1.4 | 3.2 | 6.8 | 1.0 | 0.4 |
| **Transaction:** 7574, and 0 never ended | 943 | 1531 | 2569 | | |
| behind its caller's last | 0 | 0 | 400 | 1.1 | 3.7 |
| behind its process | 1.1 | 1.9 | 7.4 | 0.1 | 0.1 |
| open | 108 | 226 | 446 | 12 | 14 |
| commit or plan | 810 | 1338 | 2289 | 86 | 82 |
| computing, within those | 3.4 | 5.6 | 13 | 0.4 | 0.2 |
| **Warm commit, hottest table:** 11765, and 0 never ended | 238 | 461 | 1077 | | |
| behind its caller's last | 0 | 0 | 555 | 5.5 | 52 |
| behind its process | 1.1 | 1.9 | 7.9 | 0.5 | 0 |
| upload | 0 | 0 | 0 | 0.1 | 0 |
| commit or plan | 233 | 428 | 809 | 94 | 48 |
| computing, within those | 0.6 | 0.8 | 2.2 | 0.2 | 0.1 |
| **Warm commit, other tables:** 7724, and 0 never ended | 246 | 592 | 1314 | | |
| behind its caller's last | 0 | 0 | 703 | 6.2 | 48 |
| behind its process | 1.1 | 1.9 | 7.6 | 0.4 | 0 |
| commit or plan | 238 | 541 | 1084 | 93 | 52 |
| computing, within those | 0.6 | 0.9 | 2.3 | 0.2 | 0.1 |
| **Warm read:** 22380, and 0 never ended | 158 | 326 | 755 | | |
| behind its process | 1.1 | 1.8 | 6.8 | 0.7 | 0.1 |
| open | 144 | 298 | 657 | 91 | 82 |
| commit or plan | 6.4 | 39 | 162 | 8.6 | 17 |
| computing, within those | 1.6 | 3.2 | 7.9 | 1.1 | 0.3 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 64 | 21 |
| Transaction | 10 | 74 |
| Warm commit, hottest table | 16 | 1.9 |
| Warm commit, other tables | 10 | 3.1 |
| To the hottest table | 30 | 59 |
| Due in the start | 19 | 1.2 |
| Due in second 21 | 3.9 | 45 |
| Due in second 22 | 4.1 | 45 |
| Due in second 23 | 4.0 | 7.3 |
| From machine 37 | 3.1 | 5.1 |
| From machine 35 | 3.1 | 4.5 |
| From machine 13 | 3.1 | 4.4 |

The processes until 26 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 8.3 | 2.4 | 1.4 | 0.1 | 1.2 | 3656 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 7.3 |
| relays | 12 | 12 | 6.4 | 7.3 | 2.2 | 0.1 | 6439 |
| store | 52 | 19 | 18 | 34 | 1.0 | 598 | 12730 |
| subscribers | 128 | 2.5 | 0.7 | 0.4 | 0.3 | 0.5 | 1103 |
| upkeep | 8 | 2.2 | 0.7 | 1.3 | 0.6 | 0 | 1013 |
| writers | 128 | 7.7 | 2.1 | 1.4 | 0.1 | 0.6 | 3360 |

The machines until 26 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 13 | 6.7 | 16 | 12 | 0 | 52 | 18 | 49 | 38 | 0 | 0.8 | 2.5 |
| machine 5 | 12 | 7.4 | 8.3 | 44 | 0 | 28 | 17 | 46 | 34 | 0.2 | 0.1 | 0.1 |
| machine 4 | 19 | 8.0 | 21 | 3.7 | 0 | 48 | 49 | 108 | 53 | 0 | 0.1 | 0 |
| **store:** the mean of 52 | 9.1 | 8.8 | 26 | 5.4 | 1.5 | 49 | 22 | 24 | 23 | 0 | 13 | 14 |
| machine 86 | 8.1 | 9.0 | 16 | 38 | 2.3 | 26 | 22 | 22 | 20 | 0 | 12 | 30 |
| machine 85 | 9.4 | 8.9 | 25 | 1.3 | 1.5 | 54 | 33 | 37 | 26 | 0 | 13 | 12 |
| **writers:** the mean of 32 | 8.0 | 2.3 | 7.5 | 6.4 | 0 | 76 | 20 | 20 | 11 | 0 | 0.6 | 0.1 |
| machine 27 | 13 | 5.4 | 3.4 | 51 | 0 | 27 | 36 | 36 | 13 | 0.2 | 0.1 | 0.1 |
| machine 31 | 15 | 3.7 | 11 | 4.6 | 0 | 66 | 53 | 53 | 17 | 0 | 0.1 | 0 |

The requests to the store, copies included: 46379 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 1995 | 35 | 0.7 | 0 |
| analysts | get lake/relays | 749 | 37 | 0.7 | 3.6 |
| analysts | get lake/rosters | 1131 | 36 | 1.1 | 0 |
| relays | get lake/checkpoints | 2.1 | 133 | 5.5 | 1.0 |
| relays | get lake/end | 112 | 39 | 0 | 0.1 |
| relays | get lake/end, for readers | 366 | 40 | 0 | 0.3 |
| relays | get lake/ends | 335 | 34 | 0 | 0 |
| relays | get lake/ends, for readers | 1163 | 35 | 0 | 0 |
| relays | get lake/floor | 104 | 32 | 0 | 0 |
| relays | get lake/floor, for readers | 343 | 33 | 0 | 0 |
| relays | get lake/log | 934 | 33 | 0.8 | 0 |
| relays | get lake/log, for readers | 2999 | 37 | 3.2 | 0 |
| relays | get lake/probes | 207 | 35 | 0 | 0 |
| relays | get tables/checkpoints, for readers | 302 | 39 | 11 | 1.6 |
| relays | get tables/end | 886 | 39 | 0 | 0 |
| relays | get tables/end, for readers | 748 | 36 | 0 | 0 |
| relays | get tables/ends | 947 | 37 | 0 | 0 |
| relays | get tables/ends, for readers | 875 | 36 | 0 | 0 |
| relays | get tables/floor | 1138 | 35 | 0 | 0 |
| relays | get tables/floor, for readers | 914 | 34 | 0 | 0 |
| relays | get tables/hint | 416 | 38 | 0 | 0 |
| relays | get tables/hint, for readers | 213 | 38 | 0 | 0 |
| relays | get tables/inbox | 155 | 39 | 0 | 0 |
| relays | get tables/log | 8413 | 38 | 14 | 0 |
| relays | get tables/log, for readers | 6029 | 37 | 1.6 | 0 |
| relays | put lake/log | 109 | 56 | 0.2 | 0 |
| relays | put tables/checkpoints | 55 | 60 | 1.2 | 0 |
| relays | put tables/end | 102 | 60 | 0 | 0 |
| relays | put tables/ends | 1145 | 61 | 0.1 | 0 |
| relays | put tables/log | 5042 | 66 | 228 | 0 |
| relays | put tables/packs | 50 | 97 | 24 | 0 |
| relays | voucher tables/end | 390 | 39 | 0 | 0 |
| relays | voucher tables/end, for readers | 257 | 36 | 0 | 0 |
| relays | voucher tables/permits | 739 | 63 | 0 | 0 |
| subscribers | get tables/data | 28 | 107 | 53 | 0.1 |
| subscribers | get tables/log | 107 | 62 | 50 | 0.8 |
| subscribers | get tables/packs | 426 | 77 | 156 | 79 |
| upkeep | get lake/checkpoints | 0.9 | 169 | 2.1 | 0.4 |
| upkeep | get lake/log | 267 | 32 | 0.4 | 0 |
| upkeep | get tables/end | 183 | 38 | 0 | 0 |
| upkeep | get tables/ends | 371 | 37 | 0 | 0 |
| upkeep | get tables/floor | 232 | 35 | 0 | 0 |
| upkeep | get tables/hint | 184 | 38 | 0.1 | 0 |
| upkeep | get tables/log | 2927 | 44 | 48 | 2.0 |
| upkeep | get tables/packs | 443 | 54 | 19 | 0.6 |
| upkeep | put tables/data | 11 | 160 | 23 | 0 |
| writers | get lake/labels | 469 | 41 | 0 | 0 |
| writers | get lake/relays | 338 | 41 | 0.3 | 1.1 |
| writers | get lake/rosters | 483 | 41 | 0.5 | 0 |
| writers | put tables/data | 2.8 | 216 | 15 | 0 |

## `074dd4df`: `fleet duration_s=25 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=54`; machines: 98

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 9990 | 3841 | 3041 | 21578 | 12030 | 4884 | 2230 | never |
| 3 | 10006 | 4295 | 9131 | never | 11937 | 6582 | 4532 | never |
| 6 | 10032 | 3604 | 19220 | never | 12033 | 5544 | 9296 | never |
| 9 | 10031 | 2721 | never | never | 11955 | 3167 | 10754 | never |
| 12 | 9378 | 2681 | never | never | 12020 | 4936 | 13581 | never |
| 15 | 10620 | 1974 | never | never | 11957 | 5754 | 14645 | never |
| 18 | 9965 | 2149 | never | never | 12009 | 5577 | 14923 | never |
| 21 | 10001 | 2212 | never | never | 12007 | 5005 | never | never |
| 24 | 3340 | 2459 | never | never | 4036 | 5287 | never | never |
| 27 | 0 | 3158 |  |  | 0 | 6266 |  |  |
| 30 | 0 | 3227 |  |  | 0 | 6533 |  |  |
| 33 | 0 | 2255 |  |  | 0 | 2887 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | never | never | never | 17 |
| The rest | 25 | never | never | never | 16 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 160314, and 81442 never ended | never | never | never | | |
| behind its caller's last | 2810 | 17739 | 23996 | 64 | 60 |
| open | 563 | 3947 | 10004 | 15 | 18 |
| commit or plan | 1089 | 4443 | 12216 | 20 | 22 |
| **First read:** 225556, and 79937 never ended | 10384 | never | never | | |
| behind its caller's last | 2075 | 10691 | 16814 | 60 | 66 |
| open | 1577 | 5196 | 9907 | 36 | 28 |
| commit or plan | 24 | 645 | 3999 | 4.0 | 5.9 |
| **Transaction:** 24725, and 16406 never ended | never | never | never | | |
| behind its caller's last | 2009 | 14261 | 21774 | 34 | 30 |
| open | 1479 | 6007 | 12680 | 18 | 19 |
| commit or plan | 6162 | 12373 | 20585 | 49 | 51 |
| **Warm commit, hottest table:** 39292, and 30081 never ended | never | never | never | | |
| behind its caller's last | 8276 | 17347 | 23343 | 58 | 52 |
| commit or plan | 5026 | 12286 | 21840 | 42 | 48 |
| **Warm commit, other tables:** 25759, and 18431 never ended | never | never | never | | |
| behind its caller's last | 11797 | 20530 | 24923 | 87 | 94 |
| commit or plan | 1168 | 3681 | 7649 | 13 | 6.0 |
| **Warm read:** 74397, and 32751 never ended | 14529 | never | never | | |
| behind its caller's last | 5004 | 11965 | 17287 | 70 | 74 |
| open | 1620 | 4768 | 9359 | 27 | 22 |
| commit or plan | 47 | 662 | 3103 | 3.2 | 3.8 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 64 | 56 |
| Transaction | 9.9 | 11 |
| Warm commit, hottest table | 16 | 21 |
| Warm commit, other tables | 10 | 13 |
| To the hottest table | 30 | 33 |
| Due in the start | 19 | 0.4 |
| Due in second 15 | 4.7 | 7.1 |
| Due in second 24 | 4.0 | 6.8 |
| Due in second 22 | 4.0 | 6.8 |
| From machine 25 | 3.1 | 3.4 |
| From machine 31 | 3.1 | 3.3 |
| From machine 22 | 3.1 | 3.2 |

The processes until 35 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 31 | 13 | 8.2 | 0.5 | 2.3 | 15079 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 16 |
| relays | 12 | 22 | 9.9 | 17 | 3.3 | 0.1 | 10646 |
| store | 54 | 19 | 20 | 42 | 1.1 | 536 | 12980 |
| subscribers | 128 | 1.9 | 1.1 | 1.8 | 0.3 | 0.3 | 1019 |
| upkeep | 8 | 2.1 | 1.1 | 3.0 | 0.6 | 0 | 1080 |
| writers | 128 | 15 | 6.8 | 7.2 | 0.3 | 0.6 | 7378 |

The machines until 35 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 23 | 10 | 19 | 14 | 0.1 | 35 | 25 | 82 | 64 | 1.3 | 0.2 | 1.1 |
| machine 8 | 22 | 11 | 15 | 32 | 0.1 | 21 | 19 | 56 | 63 | 2.6 | 0.2 | 1.3 |
| machine 2 | 25 | 12 | 23 | 0.5 | 0 | 40 | 48 | 55 | 104 | 2.4 | 0.2 | 0.6 |
| machine 9 | 31 | 11 | 23 | 1.2 | 0.1 | 34 | 30 | 112 | 74 | 0.9 | 0.2 | 1.2 |
| **store:** the mean of 54 | 8.6 | 9.2 | 28 | 7.5 | 1.5 | 46 | 17 | 22 | 27 | 0.1 | 11 | 13 |
| machine 78 | 14 | 14 | 41 | 7.3 | 1.7 | 23 | 11 | 15 | 17 | 1.4 | 9.8 | 23 |
| machine 68 | 9.2 | 9.2 | 31 | 4.5 | 1.4 | 45 | 22 | 25 | 27 | 0.1 | 12 | 12 |
| machine 83 | 10.0 | 10 | 31 | 0.7 | 1.7 | 47 | 19 | 31 | 31 | 0 | 13 | 11 |
| **writers:** the mean of 32 | 20 | 8.8 | 14 | 7.6 | 0.1 | 50 | 37 | 37 | 25 | 1.7 | 0.2 | 1.1 |
| machine 25 | 25 | 15 | 0 | 49 | 0.1 | 11 | 45 | 45 | 29 | 2.0 | 0.2 | 2.2 |
| machine 27 | 23 | 10 | 16 | 2.6 | 0 | 49 | 56 | 56 | 28 | 1.5 | 0.2 | 0.5 |

The requests to the store, copies included: 94592 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/checkpoints | 40 | 64 | 6.8 | 2.5 |
| analysts | get lake/end | 198 | 48 | 0 | 9.2 |
| analysts | get lake/ends | 329 | 62 | 0 | 0 |
| analysts | get lake/floor | 278 | 41 | 0.2 | 0 |
| analysts | get lake/labels | 3113 | 149 | 0.3 | 141 |
| analysts | get lake/log | 5186 | 65 | 10 | 0 |
| analysts | get lake/permits | 5378 | 60 | 0.1 | 0 |
| analysts | get lake/relays | 3034 | 130 | 1.8 | 1161 |
| analysts | get lake/rosters | 6855 | 99 | 6.5 | 65 |
| analysts | get tables/checkpoints | 1698 | 82 | 121 | 22 |
| analysts | get tables/ends | 423 | 61 | 0 | 0 |
| analysts | get tables/floor | 282 | 55 | 0 | 0 |
| analysts | get tables/hint | 193 | 65 | 12 | 13 |
| analysts | get tables/log | 2577 | 74 | 32 | 0 |
| relays | get lake/checkpoints | 2.1 | 208 | 5.2 | 1.0 |
| relays | get lake/ends, for readers | 316 | 74 | 0 | 0.6 |
| relays | get lake/log | 1406 | 70 | 2.7 | 0.6 |
| relays | get lake/log, for readers | 1057 | 88 | 1.7 | 2.3 |
| relays | get tables/checkpoints, for readers | 302 | 121 | 15 | 11 |
| relays | get tables/end | 1655 | 133 | 0.1 | 1.7 |
| relays | get tables/end, for readers | 1906 | 113 | 0.1 | 3.7 |
| relays | get tables/ends | 2276 | 119 | 0 | 3.1 |
| relays | get tables/ends, for readers | 3117 | 98 | 0.1 | 5.4 |
| relays | get tables/floor | 1677 | 106 | 0 | 1.7 |
| relays | get tables/floor, for readers | 2190 | 90 | 0 | 3.4 |
| relays | get tables/hint | 560 | 136 | 0 | 0.8 |
| relays | get tables/hint, for readers | 558 | 129 | 0 | 1.2 |
| relays | get tables/inbox | 304 | 116 | 0.2 | 0.7 |
| relays | get tables/log | 11213 | 126 | 19 | 17 |
| relays | get tables/log, for readers | 13305 | 119 | 44 | 37 |
| relays | get tables/packs, for readers | 42 | 260 | 15 | 14 |
| relays | put tables/checkpoints | 47 | 116 | 1.0 | 0.1 |
| relays | put tables/ends | 1459 | 116 | 0.1 | 1.8 |
| relays | put tables/log | 2857 | 141 | 113 | 3.1 |
| relays | put tables/packs | 59 | 426 | 31 | 0.7 |
| relays | voucher tables/end | 462 | 137 | 0 | 0.6 |
| relays | voucher tables/end, for readers | 581 | 127 | 0 | 1.2 |
| relays | voucher tables/permits | 955 | 150 | 0 | 0.8 |
| subscribers | get lake/rosters | 211 | 55 | 0.2 | 0 |
| subscribers | get tables/data | 15 | 155 | 27 | 0.2 |
| subscribers | get tables/log | 225 | 68 | 26 | 0.5 |
| subscribers | get tables/packs | 910 | 63 | 113 | 14 |
| upkeep | get lake/checkpoints | 0.7 | 153 | 1.9 | 0.4 |
| upkeep | get lake/log | 905 | 48 | 1.9 | 0 |
| upkeep | get tables/end | 213 | 56 | 0 | 0 |
| upkeep | get tables/ends | 486 | 53 | 0 | 0 |
| upkeep | get tables/floor | 264 | 48 | 0 | 0 |
| upkeep | get tables/log | 1722 | 70 | 38 | 4.4 |
| upkeep | get tables/packs | 107 | 329 | 25 | 7.5 |
| upkeep | put tables/data | 19 | 296 | 25 | 0 |
| writers | get lake/labels | 1457 | 104 | 0 | 39 |
| writers | get lake/permits | 2833 | 59 | 0.1 | 0 |
| writers | get lake/relays | 1141 | 86 | 0.7 | 414 |
| writers | get lake/rosters | 3074 | 79 | 3.0 | 2.1 |
| writers | get tables/checkpoints | 7.8 | 96 | 1.5 | 2.4 |
| writers | get tables/hint | 39 | 64 | 3.3 | 3.0 |
| writers | get tables/log | 554 | 71 | 8.3 | 0 |
| writers | put tables/data | 4.8 | 359 | 27 | 0 |

## `074dd4df`: `fleet duration_s=300 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=52 streams.writers=6000 streams.rate=4000 analysts.people=12000 analysts.rate=4800`; machines: 96

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 3966 | 3925 | 299 | 1800 | 4798 | 4739 | 185 | 1479 |
| 25 | 4033 | 3955 | 267 | 1489 | 4806 | 4750 | 162 | 931 |
| 50 | 3966 | 4044 | 312 | 1567 | 4808 | 4882 | 169 | 1059 |
| 75 | 4025 | 4030 | 278 | 1996 | 4805 | 4822 | 155 | 1453 |
| 100 | 3972 | 3969 | 265 | 1169 | 4797 | 4794 | 155 | 918 |
| 125 | 4024 | 4000 | 273 | 1372 | 4797 | 4770 | 160 | 1172 |
| 150 | 3968 | 3930 | 267 | 2015 | 4794 | 4613 | 163 | 2944 |
| 175 | 4029 | 3057 | 2718 | 28291 | 4800 | 4852 | 756 | 5184 |
| 200 | 3972 | 2532 | 16933 | 62100 | 4808 | 4628 | 585 | never |
| 225 | 4026 | 2623 | 39113 | 64666 | 4798 | 4501 | 1781 | never |
| 250 | 3975 | 1347 | 38214 | never | 4802 | 4861 | 465 | 5509 |
| 275 | 4028 | 4359 | never | never | 4794 | 4589 | 1742 | never |
| 300 | 0 | 2155 |  |  | 0 | 411 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 5.54 | 5.66 | 5.76 | 20 |
| The rest | 300 | never | never | never | 29 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 642610, and 51035 never ended | 437 | 49642 | never | | |
| behind its caller's last | 0 | 33120 | 53530 | 93 | 98 |
| open | 84 | 358 | 1442 | 2.1 | 0.6 |
| commit or plan | 191 | 770 | 3522 | 4.8 | 1.2 |
| **First read:** 673333, and 4822 never ended | 219 | 1693 | 7331 | | |
| behind its caller's last | 0 | 0 | 3287 | 20 | 54 |
| behind its process | 1.2 | 2.6 | 14 | 0.3 | 0 |
| open | 187 | 1076 | 3840 | 74 | 43 |
| commit or plan | 5.4 | 68 | 457 | 5.4 | 2.1 |
| computing, within those | 1.6 | 5.0 | 18 | 0.4 | 0.1 |
| **Transaction:** 119846, and 11168 never ended | 1177 | 59492 | never | | |
| behind its caller's last | 0 | 32652 | 53194 | 74 | 86 |
| open | 134 | 654 | 2124 | 2.8 | 1.0 |
| commit or plan | 733 | 6490 | 18779 | 24 | 13 |
| **Warm commit, hottest table:** 225799, and 21023 never ended | 585 | 57145 | never | | |
| behind its caller's last | 0 | 33465 | 54054 | 85 | 96 |
| commit or plan | 467 | 3056 | 13584 | 15 | 4.3 |
| **Warm commit, other tables:** 211347, and 18203 never ended | 537 | 53081 | never | | |
| behind its caller's last | 0 | 34518 | 54508 | 93 | 98 |
| commit or plan | 363 | 1254 | 3167 | 6.6 | 1.6 |
| **Warm read:** 766833, and 5053 never ended | 351 | 2456 | 7901 | | |
| behind its caller's last | 0 | 4.4 | 3740 | 18 | 56 |
| behind its process | 1.1 | 1.9 | 15 | 0.2 | 0 |
| open | 303 | 1810 | 4101 | 77 | 42 |
| commit or plan | 8.3 | 99 | 531 | 4.8 | 2.0 |
| computing, within those | 2.2 | 7.9 | 26 | 0.4 | 0.1 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 54 | 50 |
| Transaction | 10.0 | 11 |
| Warm commit, hottest table | 19 | 21 |
| Warm commit, other tables | 18 | 18 |
| To the hottest table | 30 | 32 |
| Due in the start | 1.6 | 0 |
| Due in second 295 | 0.4 | 4.4 |
| Due in second 299 | 0.3 | 3.8 |
| Due in second 298 | 0.3 | 3.8 |
| From machine 29 | 3.1 | 4.3 |
| From machine 13 | 3.1 | 3.7 |
| From machine 30 | 3.1 | 3.3 |

The processes until 310 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 16 | 3.9 | 3.1 | 0.2 | 1.6 | 5609 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 6.3 |
| relays | 12 | 21 | 6.1 | 9.5 | 2.9 | 0.1 | 7541 |
| store | 52 | 19 | 19 | 41 | 1.1 | 957 | 10766 |
| subscribers | 128 | 2.9 | 0.8 | 1.0 | 0.3 | 0.5 | 1043 |
| upkeep | 8 | 6.2 | 1.9 | 4.0 | 1.2 | 0 | 2286 |
| writers | 128 | 9.0 | 2.4 | 2.6 | 0.1 | 0.7 | 3204 |

The machines until 310 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 21 | 6.4 | 17 | 6.3 | 0 | 49 | 32 | 87 | 41 | 0.1 | 0 | 0 |
| machine 9 | 29 | 7.3 | 19 | 3.0 | 0 | 42 | 35 | 93 | 56 | 0.2 | 0 | 0 |
| machine 4 | 26 | 7.0 | 17 | 8.1 | 0 | 42 | 51 | 91 | 48 | 0.1 | 0 | 0 |
| machine 11 | 29 | 6.9 | 20 | 2.3 | 0 | 42 | 48 | 106 | 47 | 0.1 | 0 | 0 |
| **store:** the mean of 52 | 9.1 | 9.2 | 27 | 5.4 | 1.7 | 48 | 32 | 38 | 23 | 0 | 20 | 16 |
| machine 71 | 6.7 | 9.4 | 11 | 49 | 2.4 | 21 | 23 | 33 | 16 | 0.1 | 18 | 36 |
| machine 54 | 9.6 | 9.4 | 29 | 2.7 | 1.7 | 47 | 39 | 45 | 25 | 0 | 19 | 15 |
| **writers:** the mean of 32 | 14 | 3.6 | 8.7 | 5.0 | 0 | 69 | 40 | 40 | 15 | 0.1 | 0 | 0 |
| machine 29 | 25 | 9.4 | 0.3 | 46 | 0 | 20 | 62 | 62 | 18 | 0.3 | 0 | 0.1 |
| machine 32 | 26 | 6.7 | 13 | 3.1 | 0 | 51 | 83 | 83 | 23 | 0.1 | 0 | 0 |

The requests to the store, copies included: 45622 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 628 | 49 | 0.1 | 0 |
| analysts | get lake/relays | 561 | 49 | 0.5 | 4.0 |
| analysts | get lake/rosters | 1582 | 43 | 1.5 | 0 |
| analysts | get tables/checkpoints | 388 | 106 | 56 | 18 |
| relays | get lake/checkpoints | 0.8 | 276 | 1.4 | 0.4 |
| relays | get lake/end, for readers | 98 | 67 | 0 | 0.1 |
| relays | get lake/ends, for readers | 220 | 51 | 0 | 0.1 |
| relays | get lake/log | 458 | 60 | 0.9 | 0.3 |
| relays | get lake/log, for readers | 948 | 54 | 1.5 | 0.2 |
| relays | get lake/probes | 134 | 52 | 0 | 0 |
| relays | get tables/checkpoints | 19 | 79 | 1.8 | 0.9 |
| relays | get tables/checkpoints, for readers | 469 | 132 | 93 | 44 |
| relays | get tables/end | 1259 | 57 | 0 | 0.2 |
| relays | get tables/end, for readers | 852 | 54 | 0 | 0.1 |
| relays | get tables/ends | 1074 | 58 | 0 | 0.2 |
| relays | get tables/ends, for readers | 1417 | 53 | 0 | 0.3 |
| relays | get tables/floor | 603 | 52 | 0 | 0.1 |
| relays | get tables/floor, for readers | 857 | 50 | 0 | 0.1 |
| relays | get tables/hint | 207 | 57 | 0 | 0 |
| relays | get tables/hint, for readers | 143 | 56 | 0 | 0 |
| relays | get tables/inbox | 232 | 51 | 4.8 | 0.2 |
| relays | get tables/log | 8453 | 58 | 16 | 2.0 |
| relays | get tables/log, for readers | 7575 | 59 | 18 | 2.8 |
| relays | get tables/packs, for readers | 9.3 | 163 | 3.3 | 3.0 |
| relays | put tables/checkpoints | 116 | 72 | 6.0 | 0 |
| relays | put tables/end | 363 | 68 | 0 | 0 |
| relays | put tables/ends | 1322 | 70 | 0.1 | 0.1 |
| relays | put tables/hint | 134 | 69 | 1.3 | 0 |
| relays | put tables/inbox | 9.8 | 113 | 4.7 | 0 |
| relays | put tables/log | 4672 | 75 | 181 | 0.6 |
| relays | put tables/packs | 67 | 155 | 33 | 0.2 |
| relays | voucher tables/end | 275 | 56 | 0 | 0 |
| relays | voucher tables/end, for readers | 293 | 56 | 0 | 0.1 |
| relays | voucher tables/permits | 591 | 82 | 0 | 0.1 |
| subscribers | get lake/rosters | 112 | 44 | 0.1 | 0 |
| subscribers | get tables/data | 28 | 113 | 52 | 0.3 |
| subscribers | get tables/log | 334 | 57 | 39 | 0.9 |
| subscribers | get tables/packs | 792 | 74 | 182 | 76 |
| upkeep | get lake/log | 396 | 52 | 0.9 | 0 |
| upkeep | get tables/checkpoints | 20 | 66 | 2.8 | 1.4 |
| upkeep | get tables/data | 81 | 113 | 51 | 3.2 |
| upkeep | get tables/end | 225 | 48 | 0 | 0 |
| upkeep | get tables/ends | 509 | 48 | 0 | 0 |
| upkeep | get tables/floor | 291 | 45 | 0 | 0 |
| upkeep | get tables/hint | 202 | 46 | 0.1 | 0.1 |
| upkeep | get tables/log | 4161 | 55 | 81 | 6.4 |
| upkeep | get tables/packs | 91 | 217 | 24 | 7.0 |
| upkeep | put tables/data | 112 | 111 | 97 | 0 |
| writers | get lake/labels | 309 | 50 | 0 | 0 |
| writers | get lake/relays | 221 | 50 | 0.2 | 1.4 |
| writers | get lake/rosters | 816 | 46 | 0.8 | 0 |
| writers | put tables/data | 3.8 | 234 | 21 | 0 |

## `074dd4df`, which loses a zone at 305 s: `fleet-zone duration_s=335 history.commits=50000 drain_s=10 commit.relays=12 commit.relay_machines=12 store.machines=51 streams.writers=4500 streams.rate=3000 analysts.people=9000 analysts.rate=3600`; machines: 95

The course of the run. Rates are for a second, and waits in ms.

| From, s | Commits due | Saved | p50 | p99 | Reads due | Answered | p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| 0 | 3005 | 2966 | 272 | 1631 | 3602 | 3573 | 137 | 904 |
| 28 | 3004 | 3024 | 242 | 1061 | 3603 | 3619 | 124 | 920 |
| 56 | 3005 | 2995 | 207 | 964 | 3601 | 3598 | 111 | 675 |
| 84 | 3000 | 3006 | 198 | 984 | 3602 | 3604 | 109 | 734 |
| 112 | 3000 | 2998 | 178 | 730 | 3605 | 3601 | 98 | 628 |
| 140 | 2997 | 3003 | 201 | 1069 | 3598 | 3604 | 106 | 599 |
| 168 | 2999 | 2998 | 200 | 1027 | 3603 | 3597 | 109 | 935 |
| 196 | 3003 | 2980 | 246 | 1201 | 3601 | 3597 | 131 | 1052 |
| 224 | 3004 | 3017 | 241 | 1213 | 3610 | 3617 | 125 | 931 |
| 252 | 3000 | 2990 | 268 | 1371 | 3600 | 3579 | 144 | 995 |
| 280 | 2885 | 2823 | 308 | 3593 | 3482 | 3407 | 189 | 2981 |
| 308 | 1983 | 2086 | 465 | 4260 | 2390 | 2502 | 268 | 2242 |
| 336 | 0 | 0 |  |  | 0 | 0.1 |  |  |

When machines had saved all the commits of a phase, in seconds.

| Phase | The last was due | Half | 90% | The last | Which machine |
|---|---|---|---|---|---|
| The start | 5 | 6.98 | 7.43 | 8.28 | 35 |
| The rest | 335 | 335.82 | 335.96 | 336.03 | 40 |

The phases of the calls that ended, in ms.

| Call and phase | p50 | p90 | p99 | % of all | % of the slowest 1% |
|---|---|---|---|---|---|
| **First commit to a table:** 522166, and 0 never ended | 193 | 506 | 1434 | | |
| behind its caller's last | 0 | 0 | 386 | 5.5 | 42 |
| behind its process | 1.2 | 2.0 | 11 | 0.6 | 0 |
| open | 60 | 164 | 571 | 34 | 24 |
| upload | 0 | 0 | 0 | 0.1 | 0.2 |
| commit or plan | 120 | 324 | 819 | 60 | 34 |
| computing, within those | 1.5 | 2.6 | 7.3 | 0.7 | 0.1 |
| **First read:** 541297, and 4 never ended | 122 | 411 | 1050 | | |
| behind its caller's last | 0 | 0 | 0 | 0.8 | 7.7 |
| behind its process | 1.3 | 2.7 | 12 | 1.0 | 0.2 |
| open | 110 | 379 | 976 | 91 | 88 |
| commit or plan | 3.7 | 35 | 129 | 6.8 | 4.5 |
| computing, within those | 1.6 | 4.1 | 11 | 1.1 | 0.3 |
| **Transaction:** 97278, and 0 never ended | 534 | 1147 | 2846 | | |
| behind its caller's last | 0 | 0 | 369 | 2.1 | 18 |
| behind its process | 1.2 | 2.0 | 11 | 0.2 | 0 |
| open | 88 | 319 | 742 | 22 | 21 |
| commit or plan | 406 | 912 | 1866 | 76 | 61 |
| computing, within those | 4.9 | 8.4 | 28 | 0.9 | 0.2 |
| **Warm commit, hottest table:** 184460, and 0 never ended | 306 | 691 | 1855 | | |
| behind its caller's last | 0 | 0 | 429 | 4.0 | 38 |
| behind its process | 1.2 | 2.1 | 11 | 0.4 | 0 |
| commit or plan | 303 | 668 | 1372 | 95 | 62 |
| computing, within those | 1.0 | 1.3 | 4.6 | 0.3 | 0 |
| **Warm commit, other tables:** 172876, and 0 never ended | 191 | 505 | 1513 | | |
| behind its caller's last | 0 | 0 | 423 | 5.9 | 46 |
| behind its process | 1.2 | 2.0 | 11 | 0.6 | 0 |
| upload | 0 | 0 | 0 | 0.1 | 0 |
| commit or plan | 188 | 480 | 1126 | 93 | 53 |
| computing, within those | 1.0 | 1.3 | 4.7 | 0.4 | 0.1 |
| **Warm read:** 631850, and 10 never ended | 126 | 487 | 1275 | | |
| behind its caller's last | 0 | 0 | 0 | 1.0 | 8.0 |
| behind its process | 1.2 | 1.9 | 10.0 | 0.7 | 0.1 |
| open | 115 | 459 | 1130 | 93 | 88 |
| commit or plan | 4.6 | 27 | 143 | 5.8 | 4.1 |
| computing, within those | 1.8 | 4.1 | 12 | 1.1 | 0.2 |

Which commits were the slowest.

| Commits | % of all | % of the slowest 1% |
|---|---|---|
| First commit to a table | 53 | 37 |
| Transaction | 10.0 | 29 |
| Warm commit, hottest table | 19 | 20 |
| Warm commit, other tables | 18 | 13 |
| To the hottest table | 30 | 48 |
| Due in the start | 1.5 | 3.6 |
| Due in second 305 | 0.3 | 14 |
| Due in second 307 | 0.2 | 12 |
| Due in second 306 | 0.2 | 9.2 |
| From machine 24 | 3.2 | 5.7 |
| From machine 39 | 3.2 | 4.8 |
| From machine 34 | 3.2 | 4.5 |

The processes until 336 s, in cores.

| Role | Processes | Computing | In the kernel | Waiting for a core | The busiest process | MB/s to disk | µs for a commit |
|---|---|---|---|---|---|---|---|
| analysts | 128 | 9.4 | 2.0 | 2.1 | 0.1 | 1.2 | 3931 |
| observer | 1 | 0 | 0 | 0 | 0 | 0 | 9.6 |
| relays | 12 | 14 | 5.4 | 5.3 | 2.3 | 0.1 | 6824 |
| store | 51 | 17 | 17 | 32 | 1.0 | 796 | 11955 |
| subscribers | 128 | 2.5 | 0.7 | 0.9 | 0.3 | 0.5 | 1094 |
| upkeep | 8 | 5.6 | 1.5 | 4.3 | 1.3 | 0 | 2430 |
| writers | 128 | 7.3 | 1.7 | 2.0 | 0.1 | 0.6 | 3096 |

The machines until 336 s: each kind, with its least idle and those that took in and sent the most. The first six columns are % of the cores.

| Machines of | Computing | In the kernel | Other programs | Taken by the host | Idle, for the disk | Idle | MB/s in | Out | Packets a ms | % sent again | MB/s to disk | % disk busy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **relays:** the mean of 12 | 15 | 5.7 | 16 | 4.4 | 0 | 59 | 20 | 56 | 33 | 0 | 0 | 0 |
| machine 5 | 22 | 6.1 | 19 | 2.6 | 0 | 50 | 40 | 88 | 42 | 0 | 0 | 0 |
| **store:** the mean of 51 | 8.6 | 8.5 | 24 | 5.6 | 1.8 | 52 | 26 | 28 | 20 | 0 | 17 | 16 |
| machine 71 | 6.1 | 8.5 | 11 | 50 | 2.5 | 22 | 21 | 24 | 15 | 0.1 | 16 | 36 |
| machine 61 | 11 | 9.6 | 28 | 0.8 | 1.8 | 48 | 37 | 39 | 23 | 0 | 16 | 15 |
| **writers:** the mean of 32 | 9.7 | 2.3 | 6.9 | 7.4 | 0 | 74 | 24 | 24 | 10 | 0 | 0 | 0 |
| machine 29 | 19 | 7.0 | 4.2 | 47 | 0 | 22 | 52 | 52 | 15 | 0.1 | 0 | 0 |
| machine 27 | 19 | 4.0 | 11 | 0.7 | 0 | 65 | 62 | 62 | 19 | 0.1 | 0 | 0 |

The requests to the store, copies included: 24310 for each second of load.

| Role | Request | A second | Mean ms | MB/s | Failed a second |
|---|---|---|---|---|---|
| analysts | get lake/labels | 322 | 46 | 0 | 9.0 |
| analysts | get lake/relays | 289 | 41 | 0.3 | 8.1 |
| analysts | get lake/rosters | 718 | 44 | 0.7 | 18 |
| relays | get lake/ends, for readers | 76 | 48 | 0 | 1.0 |
| relays | get lake/log, for readers | 498 | 46 | 0.6 | 4.5 |
| relays | get lake/probes | 98 | 44 | 0 | 1.0 |
| relays | get tables/checkpoints, for readers | 242 | 53 | 16 | 8.5 |
| relays | get tables/end | 699 | 46 | 0 | 8.4 |
| relays | get tables/end, for readers | 415 | 46 | 0 | 5.0 |
| relays | get tables/ends | 538 | 46 | 0 | 6.5 |
| relays | get tables/ends, for readers | 611 | 46 | 0 | 8.0 |
| relays | get tables/floor | 314 | 41 | 0 | 3.4 |
| relays | get tables/floor, for readers | 357 | 39 | 0 | 5.3 |
| relays | get tables/hint | 100 | 48 | 0 | 1.3 |
| relays | get tables/hint, for readers | 62 | 49 | 0 | 1.0 |
| relays | get tables/inbox | 96 | 36 | 0 | 1.2 |
| relays | get tables/log | 4921 | 49 | 7.5 | 54 |
| relays | get tables/log, for readers | 3815 | 51 | 4.2 | 51 |
| relays | put tables/checkpoints | 71 | 63 | 3.4 | 0.7 |
| relays | put tables/end | 215 | 58 | 0 | 2.4 |
| relays | put tables/ends | 770 | 61 | 0.1 | 7.7 |
| relays | put tables/hint | 86 | 62 | 0.6 | 0.8 |
| relays | put tables/log | 3061 | 65 | 101 | 18 |
| relays | put tables/packs | 2.1 | 107 | 1.1 | 0.1 |
| relays | voucher tables/end | 176 | 46 | 0 | 1.7 |
| relays | voucher tables/end, for readers | 165 | 49 | 0 | 1.9 |
| relays | voucher tables/permits | 245 | 66 | 0 | 3.3 |
| subscribers | get lake/rosters | 64 | 56 | 0.1 | 3.6 |
| subscribers | get tables/data | 16 | 102 | 29 | 0.3 |
| subscribers | get tables/log | 638 | 43 | 85 | 3.7 |
| subscribers | get tables/packs | 63 | 68 | 23 | 19 |
| upkeep | get lake/log | 138 | 42 | 0.2 | 3.0 |
| upkeep | get tables/data | 47 | 74 | 27 | 2.1 |
| upkeep | get tables/end | 148 | 46 | 0 | 2.4 |
| upkeep | get tables/ends | 338 | 43 | 0 | 4.8 |
| upkeep | get tables/floor | 196 | 42 | 0 | 2.6 |
| upkeep | get tables/hint | 150 | 41 | 0 | 1.8 |
| upkeep | get tables/log | 2553 | 45 | 50 | 29 |
| upkeep | get tables/packs | 8.0 | 76 | 3.1 | 0.6 |
| upkeep | put tables/data | 65 | 89 | 54 | 1.0 |
| writers | get lake/labels | 172 | 48 | 0 | 4.5 |
| writers | get lake/relays | 123 | 42 | 0.1 | 3.2 |
| writers | get lake/rosters | 342 | 52 | 0.3 | 17 |
| writers | put tables/data | 2.4 | 193 | 12 | 0.1 |
