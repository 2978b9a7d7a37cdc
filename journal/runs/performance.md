# Performance

**This is a record of older builds, and some of its claims no longer hold.** [Performance](../../docs/performance.md) has today's figures.

These runs leave out each append's upload. [The journal](../cost-of-the-fixes.md) has the whole call, on a later build.

At Corvid's full load an append's p99 wait was **135 to 170 ms**, against a target of 320 ms and a goal of 160 ms,
which is the p99 of one PUT. The classic protocol, offered the same 300 commits a second, saves 50 to 53.
[The misses](#the-misses) are listed below, with what has not been measured. [scale.md](scale.md) has long histories, many files and giant commits.

| | |
|---|---|
| Measured | Commit `7d0742c`. The sections on the baseline, hedging, the peers and the plots are older, and name their commits |
| Later | `1e387a3` changed how SQL and filters treat floats. No workload here uses that |
| Machine | One virtual machine with 32 AMD EPYC cores and 128 GiB, running nothing else. Its host had other tenants: its cores waited for the host's for 191, 79 and 532 s in all in the three rounds, and 85, 93 and 73 in the shorter ones of `f92f0f4` |
| Store | 5 nodes on that machine, on the `s3` profile unless stated: p50 / p99 of 40 / 160 ms for a PUT, 20 / 80 for a GET |
| Order | The last release, `f92f0f4`, and then `7d0742c`, three times, with fresh seeds and no warm-up. Every run is here |

Waits are in ms, and **bold** in a table is over its limit. These runs timed the commit wait, with files of 1,000 narrow rows uploaded beforehand, and their bills leave out data files.
[The benchmark](../../bench/README.md) now holds the whole call and the whole bill to tighter limits.
All 25 runs of `7d0742c` passed the check of their commits, rows and reads. **One of the 12 of `f92f0f4` [did not](#a-void-run).**

## The main job

| Workload | Run | p50 | p99 | p99.9 | Max | Never finished | Saved / offered a second | $ a million | Cores |
|---|---|---|---|---|---|---|---|---|---|
| `storm`, 60 s | Limit | | 200 | | | | | 3 | |
| | 1 | 48 | 107 | 173 | 237 | 0 | 299 / 300 | 2.31 | 2.6 |
| | 2 | 49 | 113 | 149 | 244 | 0 | 301 / 301 | 2.27 | 2.7 |
| | 3 | 49 | 112 | 163 | 306 | 0 | 300 / 300 | 2.31 | 2.6 |
| `storm-bucket`, 40 s | Limit | | 1,000 | | | 0 | | 20 | |
| | 1 | 276 | 478 | 611 | 1,199 | 0 | 299 / 301 | 15.9 | 6.9 |
| | 2 | 277 | 470 | 628 | 1,071 | 0 | 297 / 299 | 16.2 | 7.1 |
| | 3 | 273 | 448 | 529 | 742 | 0 | 297 / 299 | 16.2 | 6.4 |
| `corvid`, 60 s: appends | Limit | | 320 | | | | | 15 | |
| | 1 | 50 | 136 | 236 | 319 | 0 | 300 / 300 | 10.2 | 7.5 |
| | 2 | 50 | 170 | 370 | 447 | 0 | 299 / 299 | 10.5 | 7.4 |
| | 3 | 49 | 135 | 212 | 316 | 0 | 299 / 299 | 10.2 | 6.7 |
| its worst table | 1, 2, 3 | 55, 57, 55 | 148, 205, 151 | 272, 257, 236 | 319, 274, 316 | | | | |
| its multi-table commits | Limit | | 450 | | | | | | |
| | 1 | 94 | 186 | 261 | 261 | | | | |
| | 2 | 95 | 288 | 470 | 470 | | | | |
| | 3 | 93 | 188 | 280 | 280 | | | | |
| `quiet`, 20 s | 1 | 42 | 114 | 114 | 114 | 0 | 2.0 / 2.0 | 10.2 | 0.3 |
| | 2 | 50 | 203 | 203 | 203 | 0 | 2.1 / 2.1 | 13.5 | 0.3 |
| | 3 | 46 | 137 | 137 | 137 | 0 | 1.95 / 1.95 | 10.4 | 0.3 |
| `tenfold`, 30 s | Limit | | 320 | | | | | | |
| | 2 | 54 | 142 | 265 | 355 | 0 | 2,996 / 3,002 | 0.96 | 13.1 |
| `tenfold-lake`, 30 s | 1 | 20,783 | **endless** | endless | endless | 17,891 | 990 / 2,995 | 4.71 | 28.1 |
| | 3 | 2,134 | **14,820** | 20,261 | 24,749 | 0 | 2,586 / 2,998 | 4.15 | 28.4 |

In `quiet` the p50 is 0.69, 0.73 and 0.70 times one PUT plus one GET; the limit is 1.2. The rate saved leaves out commits that were under way when the time ended.
Cores are the whole machine's, with the store and the load. After the 400 cold starts of its first 5 s, every `storm` cost $1.96 to $2.01.

In `tenfold`, 5,000 writers on one table, the machine peaked at 22 cores, and the harness's lag had a p99 of 5 ms, against 2 in the rows above it. At `e649534` its p99 was 168 and 278 ms,
and **at `a17042c` 438**, in a run in which a PUT's p99 was 267. **`tenfold-lake` is too much for this machine**: the lag was 40 ms, a PUT's p99 526 and 631, and the p99 of its reads endless.

### Guards, from the same runs

| | Limit | `storm` | `storm-bucket` | `corvid` | `quiet` | `tenfold` |
|---|---|---|---|---|---|---|
| First commit to a table, p99 | 1,000 | 509, 467, 551 | 902, 883, 825 | 400, 452, 467 | 314, 366, 433 | 645 |
| Commit of a new process, p99 | 1,000 | 417, 467, 375 | 752, 753, 779 | 441, 423, 421 | | 538 |
| Read in a new process, p99 | 1,000 | 286, 294, 310 | 282, 288, 356 | 391, 455, 335 | 346, 372, 276 | 314 |
| An analyst's first read of a table, p99 | 1,000 | | | 333, 332, 345 | | |
| Warm read of the latest version, p99 | 400 | | | 270, 266, 256 | | |
| of a pinned one | 400 | | | 194, 203, 208 | | |
| of a month-old one | 400 | | | 239, 237, 223 | | |
| of two tables at one cut | 400 | | | 249, none made, 238 | | |
| Merges refused needlessly, % | 1 | | | 0, 0, 0 | | |
| Compactions lost, to any cause, % | 1 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | | **1.87** |
| A writer's memory, MB | 64 | 0.3 in each | 2.9, 3.4, 3.5 | 0.4 in each | 3.0, 3.0, 2.9 | 0.2 |

The 56 to 58 merges of each `corvid` committed with a p99 of 925, 760 and 729 ms. Runs this short have only 20 to 60 new processes of each kind, so their p99 is their maximum.

## Against the last release

[Readers now take turns](../crowds.md), and with no relay [one writer drives the transactions](../driver.md). Every commit finished. With no relay, `corvid` ran for 30 s on 100,000 commits, and bold marks the limits that it has with relays.

| | | `f92f0f4` | `7d0742c` |
|---|---|---|---|
| `corvid` | Appends, p99; p99.9 | 130, 130, 128; 172, 175, 162 | 136, 170, 135; 236, 370, 212 |
| | Multi-table, p99 | 179, 181, 195 | 186, 288, 188 |
| `storm-bucket` | Appends, p99 | 434, 471, 455 | 478, 470, 448 |
| `corvid`, no relay | Appends, p50; p99 | 377, 408 (void), 349; **1,117, 1,270, 1,115** | 278, 281, 293; **875, 671, 1,163** |
| | Multi-table, p50; p99 | 1,000, 1,034, 939; **2,115, 2,692, 2,808** | 364, 381, 399; **1,329, 982, 1,447** |
| | First to a table; new process, p99 | **1,590, 1,715, 1,931**; **1,218, 1,859**, 946 | **1,336, 1,079, 1,655**; 806, 764, **1,497** |
| | $ a million | **36.3, 36.4, 36.1** | **33.3, 33.0, 33.7** |
| `crowd`: an outage of 25 s | Commits' backlog drained in, s (limit 5) | **7.16, 5.03, 5.73** | 4.31, 4.12, 4.27 |
| | Reads' backlog drained in, s | Not in the 35 s that were left | 6.69, 5.75, 6.17 |
| | Reads that never finished | 3,034, 2,438, 171 | 0, 0, 0 |

### A void run

In the second `corvid` with no relay of `f92f0f4`, four reads by time got version 12,012 of the preloaded history, where the checker expected 11,011. Its records were not kept, but the loader had a fault that fits.
It makes the store's clock leap 50 minutes at a step, and a leap during a checkpoint's look at that clock left the next commits dated a step early. That happened 6 times in 120 loads, and never in 120 since the loader waits for the look.

## Against the baseline

The baseline (`cbca066`) is the classic protocol: each writer claims the log's next position for itself. It is not an earlier
stage of the project: **it was made after group commit had been written**, by switching off relays, the inbox, hedging
and holds. Its log, checkpoints, readers, store and runner are those of that time, so it also lacks their later tuning.

It collapses at 300 commits a second, so those runs, which alternated with `e649534`, had 20 s of load and 5 s to drain. It has no relay, so its `storm` is
also its `storm-bucket`.

| Workload | p50 | p99 | Never finished, of about 6,000 | Saved a second | $ a million | Cores |
|---|---|---|---|---|---|---|
| `storm` | endless | endless | 5,412; 5,437; 5,442 | 23.8; 23.4; 23.4 | 398; 392; 400 | 12.5; 13.4; 14.2 |
| `corvid` | endless | endless | 4,827; 4,731; 4,771 | 52.6; 51.0; 50.4 | 334; 328; 316 | 23.6; 23.1; 22.3 |

The rest of this section is from an earlier series, on the same `cbca066` and the same kind of machine. In `quiet` the baseline's p50 was 77, 69 and 71 ms, which is
1.28, 1.09 and 1.13 times one PUT plus one GET, at $8.7 to $9.3 a million.

**The highest rate that it sustained is 10 commits a second**, and then with a p99 of 10 s. In one 30 s `storm` each, at 5, 10 and 20 a second, it saved 5.0, 9.8 and 14.7
in that time, with a p50 of 610, 801 and 1,885 ms, at $64, $85 and $135 a million. The p99 at 5 was 5.7 s, and at 20, 30 commits never finished.

## Without hedging, and on `s3-narrow`

Hedging gains most when the latencies of copies are independent, as they are on `s3`. `s3-narrow` has a slower median,
a shorter tail, and slow spells that hit every request at once. The limits are set for `s3` with hedging; bold marks
what would miss them. One run each **at `e649534`**, of 30 s, on a history of 100,000 commits; † marks a time when the host was busy. Every commit finished.

| | Workload | p50 | p99 | p99.9 | Max | $ a million | First to a table, p99 | New process, p99 |
|---|---|---|---|---|---|---|---|---|
| No hedging | `storm` | 78 | **268** | 470 | 483 | 1.37 | 559 | 482 |
| | `storm-bucket` | 294 | 490 | 597 | 734 | 14.5 | 932 | 798 |
| | `corvid`: appends | 88 | **355** | 489 | 517 | 6.46 | 619 | 740 |
| | its worst table | 106 | **383** | 500 | 517 | | | |
| | its multi-table commits | 171 | **494** | 538 | 538 | | | |
| `s3-narrow` | `storm` | 89 | 154 | 302 | 327 | 1.85 | 543 | 483 |
| | `storm-bucket` † | 382 | 886 | 1,149 | 1,358 | 15.2 | **1,626** | 952 |
| | `corvid` †: appends | 92 | 190 | 237 | 304 | 9.32 | 621 | 535 |
| | its worst table | 101 | 194 | 235 | 277 | | | |
| | its multi-table commits | 174 | 290 | 361 | 361 | | | |

The p99 of `corvid`'s warm reads (latest, pinned, month-old) was 368, 230 and 286 without hedging, and 343, 247 and 360 on `s3-narrow`.
Runs of 30 s have few warm reads, and these had none of two tables. They may also meet no slow spell: at `aa9b5fd`, 40 s of `corvid` on `s3-narrow`
had a p99 of **483** ms for appends and **610** for multi-table commits, so the better figures above may be luck.

## Failures and herds

`stalls` is 300 commits a second on 20 tables, 5% of them transactions, and `stalls-bucket` is the same with no relay. `stalls-leader` has one table and no relay.
Every commit finished, leaving aside those of the struck clients.

| Longest gap in commits, in s, after killing / freezing | Limit | `stalls` | `stalls-bucket` | `stalls-leader` |
|---|---|---|---|---|
| a relay | 1.5 | 0.16 / 0.69 | | |
| every relay | 1.5 | 0.42 / not tried | | |
| the sweeping writer | 1.5 | | 0.99 / 0.77 | 0.68 / 0.62 |
| a transaction's client | 1.5 | not tried / 0.48 | 0.17 / 0.15 | |
| a store node | 3 | 0.78 / 0.48 | | |

The two figures of 0.48 s may be one gap, counted against both blows. Each workload ran once, and has a 5 s outage of the store. The waits are over the whole run, outage included.

| | Backlog drained in (limit 5 s) | p50 | p99 | Max | First to a table, p99 | New process's commit; read, p99 |
|---|---|---|---|---|---|---|
| `stalls`: appends | 0.70 s | 58 | 1,258 | 5,268 | 3,978 | 4,330; 4,249 |
| its multi-table commits | | 105 | 1,646 | 5,377 | | |
| `stalls-bucket`: appends | **5.6 s** | 300 | 5,340 | 7,775 | 4,550 | 6,572; 5,386 |
| its multi-table commits | | 384 | 5,586 | 6,316 | | |
| `stalls-leader` | 3.34 s | 312 | 5,313 | 6,752 | 831 | 5,974; 5,240 |
| `herd`: its streams | 0.35 s | 59 | 5,069 | 5,084 | 456 | 5,063; 4,408 |

In `herd`, 200 new processes commit at one instant, and 200 more a second before the outage ends. All were saved,
with a p50 of 518 and a p99 of 1,441, which includes that second. Each made 9 requests on average, and none over 13.

## The peers

The peers ran on the same store and profile, side by side on a quiet machine, at commit `819a4e2`. [scale.md](scale.md#beside-the-peers) has their memory,
and [bench/README.md](../../bench/README.md#the-peers) how each was tuned, with an earlier series from a busy machine.

| A new process plans a scan of a million files | Filter on the partition | On a column in load order |
|---|---|---|
| Ledgerline, 21 runs | 0.23 s | 0.25 s |
| DuckLake on DuckDB 1.5.5, 2 runs | 2.2 s | 2.1 s |
| pylance 15.0.0, 2 runs | 2.3 s | 2.4 s |
| deltalake 1.7.0, 2 runs | 5.2 s | 5.4 s |
| pyiceberg 0.12.0, one run on a **busy** machine | 1.1 s | 77 s |

The limit is half the best peer's time. The files are metadata only.

For contended commits, 200 processes offered 300 appends a second to one empty table for 30 s, and had 10 s more to finish.
Each peer ran three times, alone on a quiet 32-core machine, at commit `8b15678`.

| | Saved a second | Acknowledged, of about 9,000 |
|---|---|---|
| DuckLake, with Postgres on loopback | 92.7, 86.3, 86.7 | 3,551; 3,305; 3,285 |
| pylance | 7.6, 7.5, 7.3 | 304; 308; 298 |
| deltalake | 5.4, 5.4, 5.4 | 207; 207; 206 |
| pyiceberg, with Postgres on loopback | 1.5, 1.4, 1.3 | 58; 54; 54 |

Most appends never finished, so no peer has a p99. These are rates under overload, and a peer may do better with fewer writers.
Ledgerline was not in this series: `storm` offers it the same rate from 400 writers, on a table of a million commits.

## The misses

The causes are the likely ones; none was confirmed with a profiler. [machines.md](machines.md) and [scale.md](scale.md) have misses of their own.

| Miss | Likely bottleneck |
|---|---|
| In `stalls-bucket` the backlog of an outage took 5.6 s to drain, not 5. On 16 cores of a busy machine it took 10.6, and at `e649534` 20.7 | With no relay there is little room to catch up, and one process sweeps all the hot tables |
| With no relay `corvid` saves every commit, but misses its limits on waits and cost, and first commits take 1.1 to 1.7 s | The inbox is several requests in a row, and at the start the tables change hands. After the first 5 s the appends' p99 is 501 to 553 ms |
| One `corvid` of three missed the goal of 160 ms, with 170. All three had longer tails than `f92f0f4` beside them | Probably chance. Four more pairs of 40 s, on another quiet machine and with the newer code first, gave 156, 131, 132 and 136, against 151, 131, 149 and 127 for `f92f0f4` |
| `tenfold-lake` falls far behind on one machine | The load and the store share 32 cores, and kept 28 busy. It needs [a store of ten machines](machines.md#tenfold-lake) |
| `tenfold` lost 1.87% of its compactions, not 1%, and the first `tenfold-lake` 2.74%. At `e649534` one `corvid` lost 1.33% | Not known, and every conflict counts, real or not. At 3,000 a second a committer keeps under 2 s of old commits, so it may let a compactor with an older view reserve files that are gone |
| In [half an hour of `corvid`](machines.md#half-an-hour), reads of two tables at one cut have a p99 of 421 ms, not 400 | They read the lake's log and then two tables', and take 255 ms at the median. The run before, which cached manifests for longer, gave 397 |
| Without hedging, at `e649534`, `storm` misses by 34%, and `corvid` by 11%, its worst table by 20% and its multi-table commits by 10% | A commit waits for the put under way and then for its own, each with its whole tail |
| On `s3-narrow`, at `e649534`, a first commit with no relay takes 1.6 s | It is several requests in a row, and each request's median is 35 to 50% higher, which copies cannot hide |

**Not measured on this machine:** `corvid-soak`, which ran on [separate machines](machines.md); and the `express` profile.

## On separate machines

[machines.md](machines.md) has ten times the load, stores of up to 100 nodes, the rate at which a table and a relay give out, and half an hour of `corvid`, which stays level.

## Plots

These runs are of commit `6257fa8`, on a 32-core machine that also had other work.

![Append wait against load: the baseline waits seconds at 5 commits a second, and Ledgerline a tenth of a second from 10 to 1,000](wait-by-load.png)

One run of `storm` at each rate, for 15 s. At 10, 100, 300, 1,000 and 3,000 a second the p99 was 110, 127, 106, 144 and 213 ms. The baseline's points are the runs above.

![Each commit's wait through the failures of the workload `stalls`: spikes under a second, five seconds for the outage, and about a second once every relay is dead](wait-by-time.png)

One run of `stalls`. The transaction's client happened to be frozen during the store's outage, so its gap of 5.03 s is the outage's.
**A run just before it went far worse**, at a load average of 76 to 141: the outage drained in 5.8 s, and once every relay was dead the writers fell behind, and 1,015 commits never finished.
Falling back to the bucket takes CPU, as 400 writers open their logs at once. Neither run lost anything.

## The commands

```sh
cargo build --release -p ledgerline-bench && PATH=$PWD/target/release:$PATH

ledgerline-bench run storm    # also corvid, crowd, tenfold, tenfold-lake, stalls, stalls-bucket, stalls-leader, herd
ledgerline-bench run storm-bucket --duration 40    # and quiet, for 20
ledgerline-bench run corvid --relays 0 --duration 30 --set drain_s=10 --set history.commits=100000
ledgerline-bench run corvid --duration 30 --set history.commits=100000 --hedging false    # or --profile s3-narrow
ledgerline-bench scale files --plans-only
scripts/bench-store speed
python bench/plot.py load wait-by-load.png target/bench/storm-*

# Built from the tag `baseline`:
ledgerline-bench run storm --duration 20 --set drain_s=5    # also corvid
ledgerline-bench run storm --rate 10 --duration 30 --set drain_s=10
```
