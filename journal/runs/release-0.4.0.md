# Release 0.4.0, beside 0.3.0

These are all the timings that were made for the release. [Performance](../../docs/performance.md) sums them up.
Each section had a new virtual machine of 32 AMD EPYC cores, which ran nothing else, and release builds. 0.3.0 is `e26faa0a`, with its own harness. Where there are two builds, they ran alternately.
Waits are in ms, and figures with commas between are the runs in order. *The host's wait* is how many seconds the machine's cores waited for their host, in all the runs of one round. No run was void.

## The main job

0.4.0 is `ff261e03`. Each is `bench/series "NAME --duration 30 --set history.commits=50000 --set drain_s=5"`.
The host's wait was 6, 1 and 3 s for 0.3.0, and 50, 3 and 23 for 0.4.0. *Own* is one run with `--set commit.own_credentials=true`, in the third round.

| | | Appends' p50 | p99 | p99.9 | Longest | Warm p99 | First commits | $ a million |
|---|---|---|---|---|---|---|---|---|
| `storm` | 0.3.0 | 51, 52, 52 | 348, 324, 343 | 487, 398, 483 | 526, 453, 561 | 103, 112, 110 | 490, 414, 501 | 3.81, 3.82, 3.75 |
| | 0.4.0 | 52, 52, 52 | 121, 117, 134 | 178, 167, 190 | 202, 218, 229 | 112, 106, 112 | 155, 186, 185 | 2.94, 2.94, 3.00 |
| | Own | 53 | 144 | 192 | 231 | 109 | 200 | 3.34 |
| `corvid` | 0.3.0 | 78, 76, 77 | 437, 386, 412 | 564, 492, 579 | 666, 594, 646 | 257, 142, 135 | 489, 459, 499 | 14.9, 14.8, 15.0 |
| | 0.4.0 | 64, 64, 63 | 185, 169, 194 | 336, 222, 476 | 400, 251, 518 | 147, 145, 161 | 236, 232, 243 | 10.9, 10.6, 10.9 |
| | Own | 72 | 196 | 237 | 254 | 129 | 266 | 13.9 |
| `tenfold-lake` | 0.3.0 | 3,524, 794, 613 | Never, 3,368, 2,622 | Never, 3,898, 3,048 | Never, 4,912, 3,493 | Never, 3,331, 2,632 | Never, 3,572, 2,649 | 8.07, 7.90, 7.71 |
| | 0.4.0 | 159, 132, 140 | 2,192, 1,595, 1,167 | 2,829, 2,059, 1,436 | 4,228, 3,606, 1,916 | 2,284, 1,682, 1,223 | 2,143, 1,613, 1,065 | 3.88, 4.13, 4.11 |
| | Own | 158 | 500 | 628 | 824 | 483 | 664 | 7.78 |

| p99 | | Worst table | Worst 5 s | Transactions | First reads | Latest reads | Old reads | A new process's read | The store's put | Cores |
|---|---|---|---|---|---|---|---|---|---|---|
| `storm` | 0.3.0 | | 129, 115, 145 | | | | | 417, 349, 366 | 183, 138, 126 | 2 |
| | 0.4.0 | | 129, 112, 112 | | | | | 239, 219, 225 | 165, 180, 164 | 2 |
| | Own | | 111 | | | | | 264 | 186 | 2 |
| `corvid` | 0.3.0 | 458, 391, 555 | 548, 385, 391 | 584, 547, 609 | 439, 407, 425 | 152, 136, 263 | 106, 114, 374 | 417, 362, 397 | 152, 187, 156 | 5 to 6 |
| | 0.4.0 | 202, 175, 245 | 316, 177, 166 | 338, 280, 276 | 225, 214, 222 | 121, 127, 124 | 111, 99, 121 | 299, 287, 225 | 155, 186, 194 | 4 to 5 |
| | Own | 221 | 180 | 346 | 240 | 124 | 110 | 258 | 176 | 5 |
| `tenfold-lake` | 0.3.0 | Never, 3,896, 3,079 | Never, 3,802, 2,918 | Never, 4,271, 3,104 | Never, never, 5,267 | Never, 5,601, 2,775 | Never, 4,007, 1,969 | 7,491, 2,865, 1,024 | 346, 406, 244 | 29 |
| | 0.4.0 | 2,412, 1,765, 1,373 | 2,642, 1,922, 1,402 | 3,219, 2,623, 1,823 | 3,132, 1,915, 617 | 3,110, 2,097, 790 | 2,967, 2,053, 614 | 2,039, 1,709, 282 | 477, 423, 356 | 23 to 24 |
| | Own | 531 | 495 | 898 | 387 | 223 | 167 | 353 | 151 | 25 |

0.3.0's first `tenfold-lake` left 8,158 commits unsaved. Every other run saved all. Cleanup expired or deleted nothing in three of 0.4.0's eight runs of `storm` and `corvid`, and in two of 0.3.0's six, since its period is as long as these runs.

**`tenfold-lake` is far slower over its full 30 s than in [the runs of 15 s](first-calls.md),** where its p99 was 307 and 348. Its worst seconds come after the start, and the store's own puts were then slower than their profile.

Earlier, three alternate runs of 8 s took appends' p99 from `6b38455c` to `a32d8187`. The third pair ran on a busy host.

| | `6b38455c` | `a32d8187` |
|---|---|---|
| `storm` | 166 to 186 | 136 to 160 |
| `corvid` | 185 to 214 | 165 to 191 |
| `tenfold-lake` | 549, 407, a collapse | 374, 374, 689 |

## The other workloads

These are one run each of `b1240ed5`, with [the commands of the manual](../../docs/performance.md#method). There was no time to run 0.3.0 beside them, or to repeat them.
**The host starved the first two rounds.** `ceiling`, `overload-writers` and `tenfold` did far worse than [before](first-calls.md), and these runs cannot tell whether the host or the code is the cause. [Later runs](#the-last-fixes) show that the last fixes are not, for `ceiling`.

| Round, and the host's wait | | p50 / p99 / p99.9 / longest | Warm p99 | First commits | Unsaved | $ a million | The store's put | |
|---|---|---|--:|--:|--:|--:|---|---|
| 695 s in 251 | `storm`, no hedging | 99 / 365 / 458 / 473 | 354 | 389 | 0 | 0.93 | 42 / 140 | |
| | `storm-harsh` | 52 / 156 / 232 / 311 | 155 | 250 | 0 | 2.94 | 42 / 5,026 | Cleanup did nothing |
| | `storm-bucket` | 324 / 1,146 / 1,436 / 1,687 | 693 | 1,553 | 0 | 16.8 | 41 / 161 | 488 after the first 5 s; a new process 1,068 |
| | `subscribers` | 69 / 181 / 195 / 217 | 160 | 204 | 0 | 2.68 | 47 / 186 | Subscribers 94 / 298 |
| | `ceiling` | Never | | | **24,622** | 11.0 | 43 / 120 | It saved 600 a second of 2,002 |
| | `overload-writers --rate 1200` | 4,840 / never | | | **972** | 8.61 | 37 / 148 | It saved 1,256 a second of 1,542, with no shortfall and no refusal, and did not recover |
| 1,105 s in 325 | `tenfold` | 2,958 / 8,295 / never | 8,340 | 248 | **118** | 0.73 | 108 / 530 | 11% of compactions were refused; the harness's own lag was 41 |
| | `transactions` | 1,887 / 5,189 / 6,244 / 7,239 | | 4,968 | 0 | 4.22 | 66 / 191 | It saved 2,700 a second |
| | `transactions-pair` | 206 / 426 / 565 / 621 | | 599 | 0 | 3.01 | 46 / 162 | |
| | `fleet-tenth` | 99 / 236 / 303 / 508 | 180 | 400 | 0 | 16.2 | 44 / 182 | Transactions 464, first reads 265, later reads 130, subscribers 518 |
| 1 s | `changes` | 56 / 189 / 256 / 272 | | 186 | 0 | 4.25 | 47 / 187 | A scan 1,766 at rest and 2,674 under load; one key read 16 MB too much |
| 10 s | `merges` | 52 / 248 / 419 / 449 | | 154 | 0 | 3.65 | 42 / 153 | Every statement landed, in up to 2.4 times its time at rest. Cleanup did nothing |

## Python, Java and the peers

The Python package is the release's wheel, built from `ff261e03` with "Wait for the logs of the tables that a transaction has opened". The store and the jar are of `321df2be`.
Three rounds each ran `bench/peers/run.py commits --writers 100 --seconds 20 --drain 5`, whose lines are in [peers.jsonl](peers.jsonl), and then `storm-java` with the main job's settings. The host's wait was 29, 13 and 331 s.

| `storm-java`, all saved | p50 | p99 | p99.9 | Warm p99 | First commits |
|---|---|---|---|---|---|
| | 55, 55, 98 | 139, 154, 673 | 256, 246, 862 | 126, 118, 272 | 282, 256, 916 |

TPC-H at scale 1 (`bench/peers/queries.py`) ran while the host's wait was 212 s in 95. These are seconds.

| | First pass | Again | MB read |
|---|---|---|---|
| Ledgerline | 5.63, 4.76, 4.79 | 2.79, 2.82, 2.65 | 150 to 169 |
| DuckLake | 6.07, 5.89, 5.59 | 3.86, 3.45, 3.28 | 209 |

The rest used the store of `b1240ed5`, on a quiet host. Scripts ran at the same time, each on its own store, and took under four cores in all on average.
[Everyday calls](../everyday-calls.md#release-040), [the catalog](../cheap-loads.md#figures), [views and replaces](../views-and-replace.md#times) and [exports](../export.md#what-it-takes) are in their own entries. This is `bench/access.py`, with 3,000 users and 2,000 tables:

| | Median / p99 |
|---|---|
| A warm load by a user, and by the shared token | 24 / 80, and 26 / 72 |
| A user's first load, with a loan | 26 / 73 |
| A listing by a user, and by the shared token | 60 / 105, and 61 / 93 |
| A refused load | 60 / 104 |
| A new handle's listing with no grants, and with 15,098 | 126 / 166, and 155 / 184 |
| A grant by Python, SQL and the command: medians | 124, 112, 298 |
| A revocation | 746, 737, 919 |

An earlier run of `access.py` and `views.py`, on a busy host, was stopped for lack of time after 107 s. Its listings took 111 and 127, its grants 113, 111 and 304, and its revocations 733, 741 and 969.
Its views were created in 650 to 1,280, and its replaces took 495 to 915.

## Overload, failover and a quiet table

0.4.0 is `b587111c`. Each is `bench/series "NAME --duration N --set history.commits=20000 --set drain_s=3"`, but `quiet` has only `--duration`. The host's wait was 1 to 3 s in each round.

| | N | | 0.3.0 | 0.4.0 |
|---|--:|---|---|---|
| `overload-writers` | 32 | Saved a second, of 2,625 | 1,568, 1,647, 1,617 | 1,867, 1,896, 1,994 |
| | | Unsaved at the end. None was refused | 28,988, 26,113, 27,055 | 18,167, 17,365, 14,196 |
| | | Shortfall in the surge, in % | 17, 19, 13 | 4, 0, 0 |
| | | Appends' p50. No run recovered | 11,605, 10,626, 10,811 | 7,706, 7,043, 5,700 |
| `overload-readers` | 32 | Appends' p99 | 387 | 162, 172, 170 |
| | | First reads' p99 | 374 | 218, 226, 219 |
| | | Reads' recovery in seconds, with no shortfall | 0.35 | 0.20, 0.19, 0.15 |
| `failover` | 25 | Appends' p99 | 447, 425, 433 | 339, 244, 389 |
| | | Warm appends' | 250, 193, 256 | **338, 247, 446** |
| | | Transactions' | 578, 567, 606 | 381, 338, **731** |
| | | The worst kind of read's | 1,171, 422, 1,359 | 315, 316, 316 |
| | | The gap after a kill, in seconds | 0.18, 0.27, 0.32 | 0.19, 0.22, 0.23 |
| | | The gap after a freeze | 0.26, 0.19, 0.24 | 0.23, 0.15, 0.19 |
| `quiet` | 10 | The median of about 20 commits, in puts | 1.54 | 1.51, 1.44, 1.33 |

`overload-writers` begins at 2,000 a second, which is more than its one thread saves, so it cannot recover. `failover` had time for two of its five blows. Its third run of 0.4.0 also missed the limit on the worst 5 s.
**Warm appends through a failover were slower than 0.3.0's in each pair.** The cause was not sought.

## Restarts of relays

These two runs tried to repeat [the waits of 11 s](../where-the-time-goes.md#the-loss-of-a-zone) on one machine, and did not. The load is lighter than `fleet-tenth`'s, and all of it was saved:

```sh
ledgerline-bench run fleet-tenth --relays 8 --duration 45 --set history.commits=50000 --set analysts.rate=300 \
    --set streams.rate=700 --set 'faults=[{at_s=12,for_s=18,restart="relays"}]'
```

| | The host's wait | Appends' p50 / p99 / longest | Transactions' | Each second's p99, from 5 to 10 s | From 13 to 33 | From 38 |
|---|--:|---|---|---|---|---|
| `b587111c` | 385 | 127 / 511 / 1,256 | 408 / 1,848 / 2,440 | 413 to 606 | 638 to 2,194 | 344 to 414 |
| With "Share searches for forgotten verdicts" and "Stay with a relay whose beacon cannot be read" | 100 | 95 / 288 / 716 | 309 / 894 / 1,315 | 325 to 369 | 360 to 1,076 | 515 to 689 |

The hosts differ too much for these to be a pair. In the second, the waits did not come back down after the restarts.

## Two changes to resolves

These are two pairs of `ledgerline-bench run tenfold-changes --duration 45 --set changes.rest_s=20 --set drain_s=10`, with the maintainer's debug log on. A third was dropped for lack of time.
The changes let a maintainer keep its keys, and let resolves pass an overloaded relay's queue. **They show no gain.** All commits were saved, and over 1% of reads never ended in each run.

| | Before | After |
|---|---|---|
| Changes' p50 | 2,763, 463 | 996, 1,585 |
| Their p99 | 8,405, 3,806 | 9,228, 9,626 |
| The most unresolved keys, in millions | 9.2, 4.8 | 6.2, 4.9 |
| First reads' p50 | Never, 1,574 | Never, never |
| The store's put, p99 | 466, 636 | 673, 1,031 |
| The host's wait | 13, 6 | 5, 3 |

## The last fixes

`b587111c` and the final source, `749f73b0`, ran three times in turn, with `--set history.commits=5000 --set drain_s=3`. `ceiling` lasted 10 s, and the others 8. The machine waited for its host's cores for 27, 22 and 82 s in the first's runs, and for 21, 52 and 36 in the second's. No run was void.

| | `b587111c` | `749f73b0` |
|---|---|---|
| `storm`, appends' p99 in ms | 129, 135, 154 | 141, 146, 158 |
| `corvid`, the same | 190, 174, 210 | 172, 190, 208 |
| `ceiling`, saved a second of 2,000 | 1,192, 1,368, 1,184 | 1,627, 1,176, 1,482 |
| `ceiling`, left unsaved | 3,418, 1,626, 4,037 | 0, 3,421, 1,074 |

Both builds fall behind in `ceiling` on this host, so the last fixes did not cause that. `storm` was 4 to 12 ms slower in each pair, which is less than either build's spread. These runs are mostly first calls, and each relay's first now [waits one round more](../relay-rights.md#a-voucher-that-was-sent-in-vain), which may be the cause.
