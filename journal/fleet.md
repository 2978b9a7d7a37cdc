# Towards the fleet

**Problem.** On one machine of 32 cores, `tenfold` and `tenfold-lake` save every commit, but they wait for seconds.
In the first, the store's five nodes share one disk, and its own put has a p99 of over a second. In the second, 26 cores are busy.

**The question for separate machines.** Do those two hold once each node of the store has a disk and the clients have their own cores, or is there a limit in Ledgerline itself?
One machine cannot tell these apart. Five machines for the store, two for relays and six for clients should be enough.

## What they showed

Thirteen virtual machines of eight AMD EPYC cores ran `9dfab0ed`, with a history of 50,000 commits. Their disks wrote 280 to 400 MB/s. Their traffic went through tunnels, which took up to three quarters of a core on each,
and the host took 15 to 48% of one store node's processors. Each row is one run, and each passed its check. Waits are p50 / p99 in ms.

| | Saved a second | The whole call | Warm p99 | First reads' p99 | The store's put, p99 | Analysts' cores |
|---|--:|---|--:|--:|--:|--:|
| `tenfold`, 30 s | all | 145 / 704 | 546 | | 220 | |
| `tenfold-lake`, 30 s | 1,993 | 5,631 / endless | endless | endless | 1,024 | 11.8 |
| The same with no transactions, 20 s | all | 140 / 469 | 420 | 428 | 163 | 3.9 |

A fourth run, with no analysts, was void: six machines were started before the lake was ready.

- **`tenfold`'s waits of seconds come from the one disk.** They went here, as they did [with the store in memory](runs/sessions.md#tenfold-in-turn). It still missed 320.
- **`tenfold-lake` probably has a limit in Ledgerline itself.** It fell behind with idle cores on every machine, and kept up without its 150 transactions a second. The store was slower in the first run too, so one pair does not prove it.
  Most of those transactions write to the hottest table, where [appends wait behind undecided parts](many-tables.md#what-limits-fleet). The analysts also took three times the processor time.

`fleet` has a thousand transactions a second, so it was not run. That wait has to go first.

## What else limits `fleet`

Each of these questions was written down before its machines were started.

1. A tenth of `fleet` fills 32 cores. What gives way between that and the whole?
2. What do bystanders see when a third of the machines go silent at once, and lose their unsynced writes? One machine cannot cut power, and its dead processes close their sockets.
3. Do eight relays hold six times what one does? On one machine the store's own work fills the cores first.
4. Does a tenth of `fleet` stay level for 30 minutes? With its compactions and three copies that is about 600 GB.

The machines were virtual, of two to eight cores, and the host took up to half of some. Their traffic went through tunnels, which carried about 35,000 packets or 250 MB a second for each, took a core and a half to do so, and added 5 to 20 ms to a put.
**So these runs show what gives way, and their waits are not those of a real network.** A *share* scales the writers, the commits, the analysts and the reads. It keeps all 100,000 tables, 12 relays, 8 maintainers and 1,000 subscribers.
Each row is one run of 21 to 30 s, on a history of 50,000 commits. Only the first two were checked, and they passed. Waits are p50 / p99 in ms.

| | Machines: store, relays, clients | Load | What happened |
|---|---|---|---|
| 1 | 12, 6, 15 | Half, no transactions | 3,303 of 5,000 saved a second, with a relay at one core of four. 350,000 gets were throttled, and the relays' tunnels dropped 4% of their packets |
| 2 | 18, 12, 21 | 30%, no transactions, with the roster's copies | All kept up, and nothing was throttled. Warm appends took 162 / 416 on the hottest table and 71 / 183 on quiet ones. Maintainers made 1.46 million gets |
| 3 | The same | All, no transactions or maintainers | Collapsed in 6 s. The hottest table's relay sent about 300 MB a second, and the analysts filled their machines |
| 4 | The same | That with no analysts | 10,000 a second for 3 s, at 215 / 614. Then the store's tunnels were full, as its nodes took in about ten bytes for each byte of rows |
| 5 | 18, 12, 12 | 30%, maintainers share tables, [a leaner store](store-bytes.md) | All kept up. Warm: 229 / 585 on the hottest, 184 / 564 on quiet ones. Maintainers made 0.27 million gets |
| 6 | 30, 12, 18 | That with open parts | All kept up. Warm: 238 / 594 and 88 / 424. The median transaction went from about 400 to 570, and the median read from 125 to 195 |
| 7 | The same | All, no analysts or subscribers | Fell behind at once, with transactions at 7 to 15 s. The store kept to its profile. The coordinator took in about 250 MB a second |

## What changed

- **The roster has copies.** Every new handle read `lake/relays` twice, and every busy one read it each 15 s. By arithmetic `fleet` asks that prefix for 6,400 gets a second, and for 36,000 as it starts, where a prefix takes 5,500.
  A throttled relay also stops hedging. Eight copies cost 0.8 puts a second. Run 2 had a lighter load than run 1, so their gain by itself was not measured. In simulated time, handles that know their relays now read the roster itself not at all.
  Asking a relay for the roster was not built: its nonces are the proof that a reader may read the bucket.
- **A relay no longer doubles its checks of passes** while over 16 are under way. That was not measured by itself.
- **[Maintainers share the tables out](sharing-tables.md),** which took their gets from 1.46 million to 0.27.
- **[Writes pass undecided parts](open-parts.md).** That halved the median on quiet tables, at a cost to transactions and reads. It did nothing for the hottest table, whose relay's link was nearly full.

My first guess was that a relay's main thread was full. That was a misreading of `top`, which gave the whole process's time on that line.

## What is left

| Limit | Why | A design that was not built |
|---|---|---|
| The coordinator's link | Every transaction's rows go in and out of one relay: 125 MB a second each way. A transaction that it refuses is sent again whole | Writers send the rows to each table's relay, and the coordinator only their names |
| The hottest table's relay's link | Ten subscribers need 750 MB a second, and its readers hundreds more | Peers fetch each reply once, and serve it to their own callers |
| Readers' processors | A plan of a table with 7,000 small files takes 7 ms, and the hottest has about 2,000 such plans a second | Keep a plan in its packed form until it is scanned |
| The bill | Most commits to quiet tables are a segment of their own, with copies: 1.35 puts of segments a commit, which is $6.75 | Several quiet tables in one log |

A network of 10 Gbit/s would carry the first, and barely the second. That is arithmetic, and no run shows it.
When a relay's link is full its pings are lost too, so in run 3 callers gave it up and read the bucket. That is a reaction to overload that adds load, which [a later change](reactions-to-overload.md#a-full-link) is meant to end.

## Scaling out

This is `ceiling` over 16,000 tables, the hottest with 2% of the load, for 24 s. Each relay had one thread for its logs, and a machine of its own. Each cell is one run, and each passed its check.

| Relays | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Saved a second, of 1,000 offered for each relay | 842 | 1,985 | 3,966 | 7,953 |
| Its p99 in the last 12 s | 6,724 | 323 | 2,601 | 350 |
| Saved a second, of 1,500 for each (1,375 with eight) | 945 | 2,019 | 4,450 | 9,336 |

So eight saved 9.9 times what one did, and 4.6 times what two did. That is over eight because each has fewer tables to open. The machines' processors also differ.

## Losing a zone

`fleet-zone` ran for 60 s at the 30% share, on 18, 12 and 12 machines. At about 25 s, 14 of the 42 were cut off, and their processes killed. The six store nodes among them lost power.
They came back 25 to 30 s later, one with an empty disk. These are all the runs, in order.

| Build | Result |
|---|---|
| `e1f041fc`, before open parts | The medians were back within 4 s. The longest append took 3.9 s, the longest transaction 4.2 and the longest read 4.6. All 144,123 acknowledged commits were found |
| `c3e1d4b7`, which is not in this repository, with open parts and [more turns](open-parts.md#a-coordinators-turns), and **no fault** | It kept up for 54 s. Then it fell behind, and 1,264 commits were unfinished 5 s after the end. One relay's tunnel had dropped packets. $15.41. Nothing was lost |
| The same, with the fault | **It collapsed.** Transactions took 7 s even before the fault, and after it most commits never finished. All 91,188 acknowledged ones were found |
| `4ae2e167`, with open parts alone | The medians were back within 6 s. It was not checked |
| `ce99ea86` with those turns taken out | The medians were back within 4 s. The longest append took 2.96 s, the longest transaction 3.6 and the longest read 2.96. All 140,211 acknowledged commits were found, and none of a bystander's was refused |

So the turns went. Two runs against three do not prove them the cause: which relay gets the lake log and which the hottest table is a matter of chance, and in the third run one relay was much busier than the rest.

**The last run still misses both limits.** A transaction took over 3 s. And the backlog counts as lasting 34 s, where the limit is 10, since some commits took over a second until the end.
Its machines were cut off some seconds before their processes were killed, so its figure for the hottest table's gap does not count. In the first run that gap was 0.67 s.
A rolling upgrade of relays was not run on separate machines.

## Thirty minutes

`fleet-tenth` ran on `4ae2e167` with three relays, on 36 store nodes of two cores and eight machines of eight. All 1,801,870 commits were saved, and their 3.5 billion rows and all 2,162,525 reads were right.

| | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| Warm appends | 79 | 319 | 654 |
| First calls to a table | 127 | 488 | 795 |
| Transactions | 321 | 654 | 1,068 |
| First reads | 85 | 346 | 542 |
| Subscribers | 218 | 820 | 1,284 |

The hottest table's median rose from 80 ms to 91 over the run, and maintainers rewrote 2.4 million files.
**Memory was not level.** In the last third, relays and maintainers held 15% more than in the middle one, and a relay reached 2.6 GB where the limit is 2. They were still meeting new tables, but that cause is not proven.
No version expired in the run, and the hottest table's replaced files and metadata grew throughout.
