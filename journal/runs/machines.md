# On separate machines

**This is a record of older builds, and some of its claims no longer hold.** [Performance](../../docs/performance.md) has today's figures.

Two sets of virtual machines. Their network goes through tunnels that use the machines' own cores, and their hosts had other tenants, who at times took a
third or more of a machine. The profile is `s3`. Each row is one run, waits are p50 / p99 in ms, and **bold** is over its limit.
[The journal](../overload.md) has what collapsed on the way here.

## On twelve machines

Five of 6 cores hold the store, a node each. Seven of 8 cores run the rest, with one or two of them for the relays alone. The round trip was about 2 ms.
Unless marked, the commit is `e649534`, and the run passed its check.

| Workload | Appends; the limit is 320 | Multi-table | First commit to a table, p99 | Warm read of the latest, p99 | The store's put |
|---|---|---|---|---|---|
| `corvid` | 57 / 139 | 103 / 189 | 413 | 304 | 47 / 187 |
| `tenfold` | 65 / 136 | | 603 | | 46 / 180 |
| `tenfold`, at `cfe207e`, on 100,000 commits | 72 / 197 | | 806 | | 52 / 155 |

`corvid` met every limit, at $9.80 a million. In `tenfold`, the 1,250 commits of a burst waited 105 / 128, and the relay used one core. So the
[168 to 438 ms on one machine](performance.md#the-main-job) do not come from the relay or its connections. There five store nodes share one disk, which is the likely cause.

### `tenfold-lake`

**It meets its limit if the store has ten machines and the analysts 25 threads, and not as the workload is written, with 16.** Its 1,000 cold reads a second are 45,000 gets, which is about all that
five of these store nodes can serve. These are all the runs of `1e387a3`, on another set of machines of the same sizes. The five added to the store have 8 cores. Every commit was saved, and every run passed its check.

| Store nodes | Analysts' processes | Appends; the limit is 320 | Their p99 after the first 5 s | Multi-table | First commit to a table, p99 | An analyst's first read | Warm read of the latest, p99 | The store's get |
|---|---|---|---|---|---|---|---|---|
| 10 | 25 | 98 / 208 | 183 | 148 / 373 | 788 | 304 / 678 | **703** | 29 / 118 |
| 10 | 25 | 117 / 260 | 212 | 182 / 450 | 761 | 338 / 794 | **871** | 28 / 88 |
| 10 | 40 | 132 / **408** | 389 | 201 / 542 | **1,654** | 376 / **7,112** | **7,131** | 29 / 117 |
| 5 | 16 | 132 / **335** | 301 | 191 / 471 | **2,094** | 1,113 / **16,525** | **14,282** | 32 / 95 |
| 5 | 25 | 162 / **981** | 1,013 | 259 / 2,065 | **2,153** | 1,881 / **13,528** | **11,203** | 49 / 388 |
| 5 | 40 | 1,126 / **22,378** | 22,949 | 14,461 / 29,212 | **23,752** | a sixth never ended | | 49 / 1,951 |

A process of analysts has one thread, and here a read takes 15 ms of it. So 16 finish a steady 840 to 900 reads a second, and the rest queue. With 40, the load's machines peak at over 7 of their 8 cores.

**The last row is a store past its limit, and it did worse than slow down**: the readers' gets fell to about 25,000 a second, at 67 to 89 a read, until the load ended. The store sheds reads and writes apart, but commits need gets too, and all share its processors.

Before [readers took turns](../crowds.md), at `e649534` and with five store nodes, the appends' p99 was **5,730** with 16 processes, and nine reads in ten never ended. With 40 it was **358** in one run and **18,396** in another.
So that change mends readers who are short of CPU, and not a store that is.

These are older still. All but the first had 18 s of load on 200,000 commits, and **were not checked**.

| Commit | Reads a second | Analysts' processes | Appends | |
|---|---|---|---|---|
| `cfe207e` | 1,000 | 16 | 45% never saved | The relays had one machine |
| `cfe207e` | 300 | 16 | 104 / 199 | |
| `cfe207e` | 600 | 25 | two-thirds never saved | [A backlog of transactions](../overload.md#past-a-relays-limit) cost its cube |
| `cfe207e` | 1,000 | 40 | 60% never saved | The same |
| `14534fc` | 600 | 25 | 155 / **776** | The store slowed in the last 3 s |
| `14534fc` | 1,000 | 40 | 153 / **426** | |

### The most that relays take

`ledgerline-bench run ceiling --relays N --rate R`, at `14534fc`. Each relay has **one thread**, and they share two machines. 2,000 writers spread small commits over 2,000 tables for 20 s, and get 10 s more to finish.
It is the worst case: few commits share a segment, and 72 to 96% are their writer's first to that table, so the relay also looks up a name and reads the log.

| Relays | Offered a second | Saved a second, in the 20 s | Unfinished after 30 s | Appends | First commit to a table, p99 | Relays' cores |
|---|---|---|---|---|---|---|
| 1 | 500 | all | 0 | 60 / 179 | 880 | 0.9 |
| | 1,000 | **633** | 0.1% | 74 / 6,818 | 10,021 | 1.0 |
| | 2,000 | 451 | 68% | | | 1.0 |
| 2 | 1,000 | all | 0 | 57 / 195 | 661 | 1.7 |
| | 2,000 | **1,117** | 0 | 4,170 / 11,384 | 12,862 | 1.9 |
| | 4,000 | 655 | 74% | | | 2.0 |
| 4 | 2,000 | all | 0 | 61 / 541 | 1,471 | 3.1 |
| | 4,000 | **2,458** | 0 | 4,007 / 11,720 | 12,493 | 3.8 |
| | 7,000 | 919 | 82% | | | 3.7 |
| 8 | 4,000 | all | 0 | 71 / 257 | 732 | 5.4 |
| | 7,000 | 3,518 | 0 | 7,161 / 13,668 | 14,081 | 6.4 |
| | 10,000 | 3,152 | 21% | | | 7.0 |

Here bold is the most seen, and eight relays did best at 4,000. So the lake's rate grows in step with its relays, at **500 to 600 commits a second for each thread**. Past that it slows. At three times its limit it saves 37 to 71% of its best,
with all the relays in 650 MB or less, and the store at its usual speed.
At `cfe207e`, one relay offered 500 and 1,000 gave 56 / 176 and 771 a second, and two offered 1,000 gave 52 / 270.

**Overload that lasts.** Those runs were too short to show that the relay then collapsed, which [`d37eea6` fixed](../relay-overload.md). These are from **one machine**: a relay on one core,
and the writers and a store of one node on seven. Other work kept its other cores busy, and moves a relay's rate by a third from run to run. One run each.

| Build | Offered a second | For | Saved a second | Its worst 10 s | The relay's memory | |
|---|---|---|---|---|---|---|
| Before | 1,000 | 20 s | 828 | 759 | 239 MB | |
| | 2,100 | 90 s | **180** | **18** | 710 MB | Writers left it 3,925 times |
| After | 1,000 | 20 s | 965 | 918 | 241 MB | |
| | 1,800 | 30 s | 1,187 | 1,050 | 318 MB | All were saved within 20 s of the end |
| | 1,800 | 90 s | 930 | 522, the first | 369 MB | None left it |
| | 2,700 | 90 s | 973 | 822, the first | 371 MB | None left it. 524 were refused, after 60 s |

**A relay that freezes while overloaded misses the stall limit.** Of two relays offered 3,000 a second, one was frozen for 5 s. Half of the writers had left it in 0.8 s and nine in ten in 1.1, where before none left until it thawed.
But the other relay then gets three times what it can do, and has a thousand logs to open, and the hottest table stood still for **2.0 and 2.2 s** (before, 5.6). When the only relay froze, at 1,800 a second, the table stood still for 4.4 s,
and the rate was back about 17 s after the thaw.

## On eighteen machines, earlier

Ten of 6 cores for the store, and eight of 8 cores for the relays and the load. Most runs used only seven and six of them, and gave the relays one to themselves.
The round trip was 3 to 15 ms, and got worse as the runs went on, so compare rows with care.

### Corvid's load, and ten times it

More machines could not be had, so **stores of 10, 30 and 100 nodes share seven machines**, with a process and a folder for each node.
Commit `6a20774`, a history of 100,000 commits, and 20 to 30 s of load.

| Store nodes | `corvid` appends, p50 / p99 | Multi-table | Warm read of the latest, p99 | `tenfold` on one table | Its p99 after the first 5 s |
|---|---|---|---|---|---|
| Limit | 320 | 450 | 400 | 320 | |
| 10 | 103 / 279 | 200 / 410 | **496** | 113 / **623**, losing a machine | 642 |
| 30 | 91 / 238 | 176 / 318 | **1,337** | 92 / 293 | 195 |
| 100 | 97 / 248 | 171 / 348 | **521** | 118 / **869** | 454 |

The size of the store makes no clear difference to `corvid`. With 100 nodes on 42 cores, `tenfold` was slow in the store itself: a put took 76 / 302.
The warm reads are some 60 a run, so their p99 is their maximum.

**A machine lost at peak load.** In the 10-node `tenfold`, a store machine was cut off and lost its power 16 s in. The longest wait was 744 ms,
and all 90,074 commits were found afterwards.

**One run was void.** The first `corvid` on 100 nodes (88 / 244) failed its check, with 44 reads that seemed stale by up to 110 ms, where 60 were allowed for the clocks.
The clocks had drifted: the readers' machines measured up to 167 ms ahead of the writers', and no read from a machine that was behind seemed stale. They were set, and the runs above made.

**`tenfold-lake`**, before readers had [summaries](../gists.md). All eighteen machines, 20,000 tables, a million commits of history, and 30 s. Its 30,000 analysts made **100 reads a second, not 1,000**:
at 1,000, two earlier tries filled the load's machines and collapsed.

| Commit | Saved | Appends; the limit is 320 | After the first 5 s | Multi-table | First commit to a table, p99 | The store's put |
|---|---|---|---|---|---|---|
| `ace237c` | all | 142 / **336** | 289 | 184 / 425 | 984 | 46 / 156 |
| `d8a5df9`, on a slower network | all | 133 / **409** | 446 | 211 / 603 | 910 | 61 / 199 |

### Until it breaks

One table, one relay, 5,000 writers, 20 rows a commit and no compaction.

| Offered a second | Saved | p50 / p99 | p99 after the first 5 s | The relay's cores | Its memory, MB | Commit |
|---|---|---|---|---|---|---|
| 6,000 | all | 82 / 267 | 161 | 1.1 | 277 | `ace237c` |
| 12,000 | all | 110 / 770 | 181 | 1.7 | 351 | `819a4e2` |
| 24,000 | all, at 22,700 a second | 903 / 4,309 | 4,395 | 2.7 | 671 | `819a4e2` |

So a table takes **12,000 commits a second, about 7,000 for each relay core**, and beyond that it slows. At 24,000 the load's machines and the store
were full first. Before `819a4e2` some writers never caught up at either rate.

**More relays.** 2,000 writers offer 4,000 commits a second to 2,000 tables, the hottest with a tenth, 5% of them multi-table. Each relay has four threads.

| Relays | Saved a second | Appends, p50 / p99 | p99 after the first 5 s | Multi-table | Relays' cores |
|---|---|---|---|---|---|
| 1, at `6a20774` | all, at 3,412 | 1,814 / 5,158 | 5,245 | 1,930 / 5,095 | 3.7 |
| 1, at `d8a5df9` | all, at 3,946 | 378 / 2,838 | 2,320 | 579 / 2,913 | 3.5 |
| 2 | all | 71 / 205 | 197 | 159 / 300 | 4.6 |
| 4 | all | 69 / 357 | 187 | 152 / 422 | 5.5 |
| 8 | all | 82 / 304 | 227 | 209 / 516 | 6.4 |

Spread over many tables, few commits share a segment, and a relay core makes about 1,000 a second.
With one relay the first try collapsed, at 117 a second. That was at `819a4e2`, like the rows for more relays, and before a process's requests were bounded.

**Frozen relays at 3,000 a second** (`ace237c`). Freezing the table's relay stopped commits for 0.68 s. Freezing both for 3 s stopped them for 1.3 s and
made waits of up to 4.7 s, which were back to normal two seconds after the thaw. The inbox cannot carry this rate: it is a way to wait, not to work.

## Half an hour

**`corvid-soak` stays level** at `e649534`, and misses one limit, on reads of two tables. [The journal](../soak.md) has what it took. These are all the runs of the whole half hour.
In each, a new process found every commit and row, and every read was right. Growth is the last third's mean over the middle third's.

| | Limit | Just before `819a4e2` | About `0e22d23` | `c039336` | `c039336` | `e649534` |
|---|---|---|---|---|---|---|
| Where | | 3 machines of store, 2 of load | One, busy; 300 analysts | One, busy | 2 of store, 2 of load | 2 of store, 2 of load |
| Growth of small files | 1.25 | **1.88** | 1.01 | 1.13 | 1.02 | 1.01 |
| of garbage files | 1.25 | **1.38** | 1.00 | 1.01 | 1.02 | 1.01 |
| of checkpoint lag | 1.25 | 0.99 | 1.00 | 0.94 | 0.95 | 1.04 |
| of metadata | 1.25 | 0.92 | 0.97 | 0.89 | 1.04 | 1.11 |
| of memory; the analysts' grew most | 1.25 | **1.96** | 1.13 | **1.30** | **1.28** | 1.16 |
| Merges that failed with no conflict | 1% | **4%** | none | none | none | none |
| Appends, p99 | 320 | **3,600** | 279 | 232 | 177 | 158 |
| Multi-table, p99 | 450 | | met | 357 | 268 | 234 |
| Warm read of the latest, p99 | 400 | | **missed** | **460** | 306 | 319 |
| of a pin | 400 | | **missed** | 333 | 210 | 233 |
| of two tables at one cut | 400 | | **missed** | **618** | 397 | **421** |

The load's two machines have 16 cores. The last two runs had three store nodes, and those on one machine had one. One more on one machine, at about `8c5be70`, was stopped
after 15 minutes, when [its readers had collapsed](../soak.md#a-stall-that-readers-did-not-get-over). That [has been mended](../crowds.md) since, but the half hour has not been run again.

The last run and, in brackets, the first, as means over three minutes:

| From minute | 0 | 6 | 12 | 18 | 24 | 27 |
|---|---|---|---|---|---|---|
| Cores in use, of 16 | 3.9 (5.7) | 4.0 (10.6) | 4.3 (14.4) | 4.7 (14.4) | 4.6 (14.5) | 4.4 (14.8) |
| of which merges | 0.24 (0.9) | 0.38 (3.3) | 0.45 (5.0) | 0.55 (6.0) | 0.51 (5.8) | 0.45 (5.9) |
| and upkeep | 0.35 (0.8) | 0.51 (3.1) | 0.61 (4.6) | 0.63 (3.1) | 0.65 (2.8) | 0.63 (2.9) |
| Small files | 615 (1,070) | 646 (1,160) | 655 (3,520) | 645 (6,320) | 667 (6,800) | 651 (6,470) |
| Garbage files, thousands | 13 (15) | 31 (33) | 32 (37) | 32 (46) | 32 (61) | 32 (54) |
| Metadata, MB | 66 (105) | 228 (564) | 218 (1,150) | 258 (1,430) | 226 (1,090) | 285 (945) |
| Memory of 3,000 analysts, GB | 0.6 (2.5) | 1.7 (6.3) | 2.3 (9.6) | 2.6 (14.3) | 2.8 (22.2) | 2.9 (24.4) |
| of 400 writers, MB | 343 (340) | 369 (369) | 380 (384) | 383 (386) | 385 (435) | 387 (419) |

The analysts' memory is within its limit, but still rises by about 10 kB each a minute, and they read more bytes as the run goes on. The workload compacts only the five hottest tables,
so the next ones gather thousands of files. A lake with a maintainer should not have those, but that was not run.

## Under faults

The [black-box check with meddling](../../testing/checks/README.md#on-several-machines) ran Corvid's load for 510 s at `5cd4a4c`, once with two relays and once with the bucket alone.
Each run had six machines for the store and five for the clients, of 8 cores, with no latency added. Listings lagged by 5 s throughout.
**Both runs kept every commit and the rate, and both failed on needless errors**: [checks.md](checks.md#the-black-box-check-of-5cd4a4c) has the results.

| From second | Faults |
|--:|---|
| 46 | Two store machines are cut off; then one, in one direction |
| 75 | One machine's clients freeze for 60 s. Meanwhile a node freezes, another is killed and loses its disk, another machine's clients are killed, one relay freezes and the other is killed |
| 180 | In turn, the clocks of a node, two clients, a relay (or a third client) and a catalog are wrong by 10 minutes or 2 hours. Then one reply is a year ahead |
| 282 | Requests to the store arrive twice, about 185,000 in all with the calls to relays and catalogs that follow |
| 328 | One node denies requests, and then all do |
| 350 | An impostor takes a relay's port; or, with no relay, a machine's clients are killed |
| 380 | One store machine loses power, with its relay and catalog |
| 405 | The machines are cut off from each other, and all lose power. The store served again within 4 s of being started |

The clocks were within 19 ms of each other afterwards, and were trusted to 50 ms. The last read of every table was interrupted after four fifths of them, and finished by other processes.
The doubters imported their files by name, where the check as it stands gives the folder.

## The next bottleneck

- **Over time, it is upserts of scattered keys.** Those of `corvid` are neighbours. An upsert reads nothing, but without [the key index](../../spec/format-index.md) resolving it reads the keys of every row group whose bounds may hold one of its own, and with random keys that is the whole table.
- **For appends, it is the transactions on their table.** With a hundred a second there is always one undecided, and an append waits for its verdict: 140 ms at the median, where it would be 60.
  One relay coordinates all of a lake's transactions, and more relays do not help with that.
- **For the lake, it is cold readers, and the store that serves them.** A read is over 40 requests, so a thousand a second are several times the requests of all the writers.
  No one part of a reader's CPU is large. Next is the start: a new writer makes two puts before its first data file.
- **For a relay with many tables, it is first commits.** Looking up a name costs it about six gets, and the commit itself two puts and a floor read.
