# Where the time goes

**The question for separate machines.** `fleet` is 10,000 commits and 12,000 reads a second over 100,000 tables, and has never run to its end. A tenth of it fills a machine of 32 cores.
At full size, which phase of a call takes the time, and is that computing, sending, the disk or waiting for others? If it collapses, where does that begin, and what is the highest rate that holds?

A tenth takes 21 ms of processor time for a commit, and 2.5 for a read, so the whole needs about 240 cores. The machines' tunnels take a core and a half each, and carry about 250 MB a second.
So the smallest cluster that can answer has 12 machines for relays, 32 for clients and 48 for the store.

## The first table

The product was that of `14423e6d`. Relays had 8 cores, clients 6 and the store's nodes 4, all virtual AMD EPYC, with a round trip of 2 to 5 ms. The history had 50,000 commits in place of a million, and all handles had one credential.
A *share* scales the writers, the analysts and their rates, and keeps the tables, relays, maintainers and subscribers. Each column is one run. [The full tables](runs/fleet-times.md) are made by [`ledgerline-bench times`](../bench/README.md#where-the-time-goes).

**The host took a fifth of all cores, and half to two thirds of some machines'.** So the store's own put took 59 / 272 ms at a tenth of the load, where its profile is 40 / 160. These runs show what gives way, and their waits are not those of real machines.

**`fleet` collapses in its first second, with half of all cores idle.** It saved 18,198 of its 600,000 commits, and a new process found them all. A share of 30% collapsed too, and 20% is the most that held.

| | Full size, 60 s | 20%, 30 s | 10%, 30 s |
|---|---|---|---|
| The last commit was saved after | Never | 33.8 s | 30.9 s |
| The limit | 60.2 s | 30.2 s | 30.2 s |
| Commits due in the first 5 s: half of the machines, 90% and the last had saved them after | Never | 6.7, 7.2, 7.3 s | 12.0, 13.6, 16.0 s |
| The same for the rest | Never | 32.9, 33.4, 33.8 s | 30.5, 30.8, 30.9 s |
| Requests to the store for each commit | | 33 | 45 |
| Checked | Yes | No: the check outlasted its 90 s | Yes |

**How the limit was counted.** The load is offered for a fixed time, so a run cannot end before its last commit is due and has had its least rounds of the store. Those take 85 ms at the p99 for a warm append, 163 for a new handle's and 147 for a transaction, by a model of the profile.
Nothing else should bind. The rows are 430 MB a second, which is 36 for each relay and, in three copies, 27 for each disk. Encoding them takes 10 of the clients' 192 cores. The hottest table's relay takes in 70 MB a second and sends each copy on.
The exception is its ten subscribers, who want 700 MB a second and so must not get that from one machine.

The phases of a call at the 20% share, as p50 / p90 / p99 in ms. Quantiles do not add up.

| | Behind its caller's last call | Open | Prove | Commit, or plan | Computing, within those | The whole call | Its limit, p50 / p99 |
|---|---|---|---|---|---|---|---|
| Warm append, hottest table | 586 / 3,451 / 6,307 | | | 838 / 1,684 / 2,324 | Under 0.1% | 1,828 / 4,506 / 7,231 | 37 / 85 |
| Warm append, others | 845 / 3,803 / 6,570 | | | 1,036 / 2,019 / 2,638 | Under 0.1% | 2,203 / 4,933 / 7,577 | 41 / 114 |
| First append to a table | 111 / 3,024 / 6,038 | 231 / 480 / 954 | 20 / 91 / 202 | 645 / 1,770 / 2,475 | Under 0.1% | 1,587 / 4,291 / 7,354 | 83 / 163 |
| Transaction | 287 / 3,252 / 6,225 | 364 / 709 / 1,321 | 78 / 140 / 461 | 1,439 / 3,726 / 5,249 | 4 / 8 / 21 | 2,998 / 5,973 / 8,880 | 79 / 147 |
| First read | 0 | 338 / 677 / 1,267 | | 8 / 136 / 333 | 3 / 11 / 32 | 381 / 750 / 1,370 | 47 / 88 |
| Warm read | 0 | 236 / 481 / 988 | | 13 / 76 / 318 | 7 / 19 / 44 | 265 / 542 / 1,040 | 20 / 80 |

What the machines did until 90% had finished, in % of their cores. *Sending* is our time in the kernel, and that of the tunnels.

| | Computing | Sending | Waiting for the disk | Taken by the host | Idle | Waiting for what |
|---|--:|--:|--:|--:|--:|---|
| **20%:** writers and readers | 13 | 13 | 0 | 15 | 59 | Writers: 85 to 100% of their time for a relay's answer, or behind a call that waits for one. Readers: 89% for a head |
| Relays | 10 | 18 | 0 | 25 | 48 | The store, at 45 ms a get and 87 a segment, and each other's verdicts |
| Store | 10 | 28 | 2 | 20 | 40 | The profile's delays. Its threads also waited 45 seconds a second for a core, and ran for 35 |
| **Full size:** writers and readers | 16 | 19 | 0 | 17 | 48 | Gets of their own, at 0.3 to 8 s each |
| Relays | 11 | 18 | 0 | 21 | 50 | The store, at 0.3 to 1.4 s a request |
| Store | 11 | 29 | 1 | 16 | 44 | A few of its nodes, which sent up to 269 MB a second where the mean was 27 |

At 20%, a commit took 5.5 ms of processor time in writers, 8.4 in relays, 19 in the store and 1.7 in maintainers, and a read took 8 in its reader. The profiles are flat, and their largest entries are wake-ups and copies.

### Why the last were last

**They waited for others.** No machine of clients has over 6.3% of the slowest 1% at the 20% share, where an even part is 3.1. Those calls spent 67 to 88% of their time behind their own writer's last call.

- **Every table waits for the slowest machine.** A warm append to a quiet table needs one put, which took 87 ms, and it waited 1,036. A tenth of commits are transactions, whose parts hold up their tables until each has its verdict, and that needs up to eight relays.
  The run at 10% began worse than the one at 20%, and one of its relays had lost 63% of its cores to the host. No counter shows a wait for a verdict, so this is inferred from [earlier runs without transactions](fleet.md).
- **The collapse is a herd on the lake's log.** A caller that gives up its relay opens the lake log itself, and that log's root holds all 100,000 names, in some megabytes. Callers asked for it 1,300 times a second, and nine in ten of those gets failed or were given up, after 8 s.
  The nodes that held it filled their links, and one took 16 GB and was killed. Every shard on them stalled, so relays stalled, and more callers left them. Clients then made 60,000 requests a second, and relays 23,000.
- **All passes and echoes are under one prefix.** It was asked for 10,200 gets a second, where a prefix takes 5,500, and 3,100 of them failed.

Most requests are not the commits' own. Of 45,000 a second at the 10% share:

| | A second |
|---|--:|
| Proofs of rights, on both sides | 9,500 |
| Relays' looks at tables for their readers | 9,200 |
| Maintainers, who open every table | 7,300 |
| Relays' openings and looks for writers | 7,500 |
| Relays that follow the lake log | 3,800 |
| Relays' start: the hint of every table | 3,300 |
| Rosters and labels | 1,900 |
| **Segments, packs and receipts** | **1,900** |

## The second table

**The question.** Since then, rights take [one signed request](../spec/commits.md#rights), appends pass undecided parts, and [less work follows the tables](work-that-follows-the-tables.md).
Does the full size hold on the same machines, and if not, what gives way first?

The product was that of `cdc2a825`, with the new starts of relays and maintainers and [the store's sharing of popular objects](store-speed.md#an-object-that-a-crowd-asks-for). The machines were new ones of the same sizes, and the host took 7 to 17% of their cores, so the two tables are no exact pair.

**The full size still collapses, but its 10,000 appends a second hold by themselves.** The last two columns leave things out to find the next limit, so they are not `fleet`. Neither has subscribers on the hottest table.

| | Full size, 60 s | 30%, 30 s | 50% with no transactions | Full rate with no transactions or analysts |
|---|---|---|---|---|
| Commits saved | 64,567 of 600,000 | 57,387 of 90,000 | 131,820 of 150,000 | All 300,000 |
| The start: half of the machines, 90% and the last had saved it after | Never | 20.9, 33.5 s, never | 9.2, 11.8, 12.0 s | 5.5, 5.7, 5.7 s |
| The rest | Never | Never | Never | 30.3, 30.5, 30.7 s, where the limit is 30.2 |
| Commit phase, hottest table: p50 / p90 / p99 in ms | 10,901 / 26,043 / 34,467 | 642 / 1,774 / 3,619 | 858 / 8,439 / 18,374 | 168 / 292 / 494 |
| The same for other warm appends | 8,009 / 12,936 / 21,993 | 434 / 1,034 / 2,145 | 108 / 271 / 937 | 237 / 880 / 1,425 |
| The same for transactions | 36,706 / 52,575 / 60,831 | 11,330 / 22,913 / 24,115 | | |
| A first append's opening | 344 / 7,604 / 15,919 | 77 / 242 / 681 | 90 / 1,044 / 11,591 | 75 / 261 / 1,097 |
| A first read's opening | 2,603 / 11,526 / 43,959 | 159 / 487 / 2,484 | 138 / 2,449 / 5,563 | |
| Clients: % computing, sending, taken, idle | 53, 27, 7, 14 | 12, 12, 8, 69 | 22, 18, 11, 49 | 13, 13, 11, 63 |
| Relays | 18, 21, 16, 45 | 10, 19, 16, 56 | 13, 22, 17, 48 | 13, 22, 10, 55 |
| Store, which waited under 2% for its disks | 11, 34, 11, 43 | 7, 24, 13, 55 | 9, 32, 13, 45 | 10, 34, 10, 44 |
| Requests to the store a second | 129,000 | 46,000 | 78,000 | 54,000 |
| Checked | Yes | Yes | Yes | No |

The phases are of the calls that ended. In the last column a commit took 2.7 ms of processor time in writers, 1.9 in relays and 3.8 in the store, whose disks wrote 1.55 GB a second.

- **Transactions give way first.** At 30% about 90 of 300 a second ended, with every kind of machine half idle, and each writer in turn got stuck behind one. That rate fits a coordinator that has fallen to its least number of turns, 128, at 1.4 s each.
- **Then the hottest table's relay, by its readers.** At 50% it handled 101,000 packets and sent 130 MB a second, and TCP sent 1% of its segments again. Its readers then made 14,000 gets a second of their own. That table had up to 16,000 small files for each of them to plan.
- **Then the herd on the lake log.** At full size, analysts who had left their relays made 38,000 gets a second of its segments, fetched its root at 426 MB a second, and filled their own machines. The store now bore that: no node sent over 73 MB a second, and none was killed.
- **A slow machine still makes the tail.** With appends alone, quiet tables' p90 was three times the hottest's. The least idle relay had lost 24% of its cores, and is the likely cause, but the records do not say which relay served a call.
- **One prefix is still asked too often.** Under load, callers made 8,000 gets a second under `lake/permits`, and a quarter to a half failed. Those are probably the beacons of relays that are behind.

## With rows sent straight to their tables

Two more runs asked whether 30% holds once a transaction's rows stay off the coordinator, and whether the 10,000 appends a second are right. The build had `fc4391e2`, the cheaper polls, and the first draft of quicker merges. It did not have the new rule for overload, **with which `fleet` has not been run.**

| Each for 30 s, on new machines | 30% | Full rate with no transactions or analysts |
|---|---|---|
| Saved, and found by a new process | All 89,990, and 108,108 reads were right | All 300,128 |
| Half of the machines, 90% and the last had finished after | 30.35, 30.38, 30.51 s | 33.3, 33.8, 33.9 s |
| Appends, p50 / p99 in ms | 310 / 1,909 | 529 / 5,348 |
| Transactions | 893 / 4,350 | |
| First reads | 150 / 1,167 | |
| Subscribers, p50; deliveries that had not come 5 s after the end | 5,662; 6% | 4,082; 3% |
| Dollars for a million commits | 16.93 | 5.79 |
| The relay that the host took most from | 29% | 61% |
| The busiest relay | 216 MB a second out, and 66,000 packets | 108 out, 93 in, and 90,000 packets |

So the highest share that holds has gone from 20% to at least 30%, with the median append at 310 ms where it was over 1,500. The appends alone held twice, but their tail was three times longer the second time.

## What stands in the way

| | The measurement |
|---|---|
| The hottest table's relay serves all its readers and subscribers | At 30% it sent 216 MB a second, over three times the mean, on a link of about 250. Its subscribers were seconds behind, and some had not caught up by the end |
| Appends still wait behind transactions | At 30% a warm append to a quiet table spent 333 ms in its commit at the median. At 50% with no transactions it spent 108 |
| A caller that leaves its relay opens the whole lake log | 38,000 gets and 426 MB a second at full size, and the clients' cores were 86% full |
| One maintainer cannot merge the hottest table's files as fast as they come | 10,000 small files at 30%, and 52,000 at the full rate. A read took 8.5 ms of its reader's processor at 30%, which would be 100 cores at full size |
| Opening a table is a look at its log | With appends alone, relays made 23,000 gets a second for 7,300 first calls, and 5,500 puts of segments. Opening was 46% of a first call |
| Nothing moves a log off a slow relay | The host took 24 to 63% of the least idle relay's cores in most runs, and each relay kept its twelfth of the tables |

## On one machine

`tenfold-lake` fills a machine of 32 cores, and that is why it waits longer than a model with no processors says. At `14423e6d` its analysts took 7.8 cores, the store 6.6, writers 5.2, relays 4.6 and upkeep 1.3.
The machine was 10% idle, and threads waited for a core for 60 seconds in each second, while they ran for 25. A commit passes through many threads, and waits at each. That run still had the old proofs of rights, so it shows the cause only if the same holds without them.

The rules that came after `e26faa0a` did not slow it or the others. These are appends' p99s in ms, of three alternating runs of 15 s. `tenfold-lake` collapsed in all six.

| | `e26faa0a` | `14423e6d` |
|---|---|---|
| `storm` | 468, 353, 374 | 368, 370, 357 |
| `corvid` | 479, 435, 467 | 438, 449, 443 |

## The third table

**The question.** Since then a relay has one rule for overload, only stuck transactions are aborted, and a hot table's readers are spread over the relays.
What is the highest share that holds for five minutes, and at that share, what do the loss of a zone and a restart of each relay cost? One machine can neither offer the load nor lose power.

**The answer is none that was shown.** No run of the whole mix held at 20% or more, and none lasted five minutes. A tenth ran for 75 s, [through the loss of a zone](#the-loss-of-a-zone). Two sets of machines were used, of the same sizes as before, and each had some that the host starved. Each column is one run of 25 or 30 s, and none was checked.
The first three had [a deadlock and a loop of aborts](transactions-at-scale.md) that are now mended. The last is the build from before all those changes, on the same machines as the fourth, but for its worst relay, which had been replaced.

| | 100% | 50% | 30% | 40%, mended | 20%, the older build |
|---|---|---|---|---|---|
| Commits that never ended | 91% | 76% | 14% | 70% | 9% |
| Reads that never ended, or were refused | 62% | 0.3% | 2% | 18% | None |
| Attempts at transactions that failed | 89% | 50% | 54% | 43% | |
| Commit phase, hottest table: p50 / p99 in ms | 11,391 / 27,978 | 3,995 / 13,701 | 1,182 / 3,321 | 796 / 3,838 | 1,358 / 2,713 |
| The same for transactions | 7,023 / 33,862 | 10,286 / 21,283 | 5,719 / 13,450 | 3,290 / 16,518 | |
| A first read's opening | 1,291 / 11,666 | 339 / 4,736 | 199 / 3,474 | | |
| Clients: % computing, sending, taken, idle | 28, 23, 18, 32 | 14, 12, 20, 53 | 11, 11, 15, 64 | 10, 14, 4, 73 | 13, 12, 6, 69 |
| Relays | 27, 23, 18, 32 | 18, 20, 25, 37 | 13, 19, 23, 45 | 11, 21, 10, 59 | 12, 20, 9, 60 |
| Store, which waited under 3% for its disks | 10, 31, 19, 39 | 7, 24, 18, 50 | 8, 27, 15, 47 | 7, 28, 6, 59 | 9, 30, 8, 51 |
| What the host took from the least idle relay, and store node | 42%, 60% | 46%, 49% | 58%, 52% | 64%, 67% | 27%, 64% |
| The most that a relay sent, in MB a second | 35 | 76 | 99 | 48 | 244 |

- **The time is waiting, and no link was full** but the older build's hottest relay. So the runs with smaller commits would have told nothing of links, and only [one early one](transactions-at-scale.md) was made.
- **One sick machine stops everybody.** In the fourth column one relay had 6.5% of its packets sent again, and its tables' appends took 7 to 10 s. A store node was as bad, and a put's p99 was 1.3 s. Every transaction behind one that meets them waits too, and so do the appends of every busy table.
- **The mended build did not hold 20% either.** A run of five minutes was stopped after one, when 55% of attempts were failing and parts took 4.6 s at the p99. An earlier one, before the mends, was stopped after three.
  A run of 25 s that was meant as the older build's pair left 6% of its commits unfinished. But a script had turned the store's profile off, so **no pair shows that the new build is better, or no worse, on such machines.**
- **At full size the herd remains.** Analysts made 18,400 gets a second of the lake log and 16,100 of beacons, of which 40% failed. Relays fetched the lake's root again 96 times a second, for 136 MB, probably in [searches for forgotten verdicts](reactions-to-overload.md#searches-for-forgotten-verdicts).

### The loss of a zone

One run of a tenth of `fleet`, for 75 s, on the mended build and the same 92 machines. It offered 788 commits a second.
Every third machine was cut off at 24 s. The 16 store nodes among them lost power within two seconds, and the others by 40 s. None came back.
Ports were chosen so that the coordinator and the hottest table's relay were among them, which was not verified afterwards. From 52 to 70 s the eight relays that were left were restarted one by one, at new addresses.

| p50 / p99 / longest, in seconds | Before | The zone is lost | Relays restart |
|---|---|---|---|
| Appends | 0.12 / 0.45 / 0.83 | 0.14 / 2.32 / 3.02 | 0.25 / 5.99 / 9.77 |
| Transactions | 0.39 / 0.97 / 1.16 | 0.45 / 2.99 / 3.74 | 1.13 / 8.84 / 10.95 |

- **Nothing was lost.** A new process found all 59,168 acknowledged commits at their versions, and their 118,744,000 rows. All 71,068 reads were right. No commit of a surviving writer was refused, but 24 reads were.
- **It misses its limits.** The longest commit may take 3 s. The backlog lasted 21 s (10), and the bill was $21.59 a million (8.5).
- **The time is waiting.** Relays computed 12% of the time and were idle 77%. The store computed 6% and was idle 67%, and the host took 54% of one of its nodes.
- **The restarts cost more than the zone.** Why was not found.
- The count of small files was not recorded in this run.

### Restarts on a small scale

**The 11 s did not come back, and its cause is still not known.** Eight relays were restarted in 18 s, at new addresses, under 700 commits a second of which a tenth were transactions.

| | The longest append, s | The longest transaction |
|---|--:|--:|
| `fleet-tenth` on one machine, with 300 reads a second: one run, on a busy host | 1.3 | 2.4 |
| The same with [the two mends](reactions-to-overload.md#a-beacon-that-cannot-be-read), on a quieter host | 0.7 | 1.3 |
| Simulated time, with relays that drain, on six seeds | 0.5 | 0.7 |
| The same where relays' requests take 30 ms more and the lake's root 1.5 s, counting from when a call was due, on three | 1.7 | 2.2 |
| The same, with two relays held up for 10 to 300 ms at a time | 4.1 | 5.1 |

So it probably takes sick machines too, which that cluster had. The first two rows differ by their hosts, and neither mend should matter there. In the second, the p99 of each second stayed at 515 to 710 ms after the restarts, where it had been under 400. That was not explained, and simulated time does not show it.

Three remedies were tried on the last row's load, with 500 writers and 300 tables. They are in "Try three remedies for slow restarts of relays, each behind a variable", with the program, and the next commit takes them out.

| On three seeds | Transactions' p99, s | Aborts |
|---|---|---|
| None | 2.3, 2.6, 2.6 | 0, 4, 9 |
| A relay that is leaving passes its requests to its successors, and does not race them | 4.0, 4.0, 3.3 | 73, 60, 49 |
| A new relay joins only once it has opened the lake log | 2.6, 2.6, 2.7 | 2, 0, 8 |
| A new coordinator has 1,024 turns, and not 128 | As with none, to the millisecond | 0, 4, 9 |

### `overload-writers` has no room to recover

Its ordinary load is 2,000 commits a second, and its one thread saves 1,867, 1,896 and 1,994 in three runs on a quiet machine. Those fell short of the rate before the surge by 3.8%, 0 and 0, so it does not collapse. But 14,000 to 18,000 commits were left unsaved.
`e26faa0a` saved 1,568 to 1,647, and fell short by 13 to 19%. At 1,900 a second, the backlog of ten seconds at twice the load goes within ten more only if that load is under 1,270.

## The fourth table

**The question.** `fleet` has not been run since a hot table's queue was indexed and bounded, and long reports were sent in sections.
At full size, on machines that were measured first and whose host does not starve them, what gives way first, and do appends still wait for other tables' transactions?
After each big change: what is the highest share that holds for five minutes, with and without sick machines, and what does the loss of a third of the machines cost? One machine of 32 cores offers only a tenth of that load.

**The full size still collapses. The highest share that held for five minutes is 30%,** where it was none, and that run then lost a third of its machines. At 40% the load held for 175 s.

Three sets of virtual machines were used, each with 12 relays and about 30 clients of eight cores, and 43 to 54 store nodes of four or six. The last set had older processors. Each machine was first kept busy for 8 s, and those from which the host took over about 15 to 20% were left out.
That helped little. A relay that had lost nothing lost 63% five minutes later, and most runs had some machine that lost 35 to 60%. So every long run had sick machines in it. The history had 50,000 commits, and all handles had one credential.
Each column is one run, and [the full tables](runs/fleet-times.md) have most of them. Builds on different sets are no pair.

### Before

| `f7de62fe`, on the first set | 100%, 30 s | 40%, with a starved relay | 40%, 25 s |
|---|---|---|---|
| Commits that never ended | 75% | 57% | None |
| Half of the machines, 90% and the last had finished after | Never | Never | 25.88, 25.93, 25.98 s, where the limit is 25.2 |
| Attempts at transactions that failed | 52% | 57% | None |
| Commit phase, hottest table: p50 / p99 in ms. [The limit](#the-first-table) is 37 / 85 | 4,576 / 20,073 | 2,253 / 6,203 | 236 / 693 |
| The same for other warm appends: 41 / 114 | 2,818 / 21,328 | 2,976 / 8,441 | 217 / 856 |
| The same for transactions: 79 / 147 | 15,240 / 36,508 | 10,757 / 31,472 | 541 / 1,546 |
| Clients: % computing, sending, taken, idle | 21, 22, 8, 49 | 7, 8, 6, 79 | 11, 12, 5, 72 |
| Relays | 23, 29, 6, 42 | 11, 18, 11, 59 | 15, 23, 5, 56 |
| Store, which waited under 2% for its disks | 12, 39, 6, 43 | 7, 22, 6, 64 | 10, 35, 5, 49 |
| Requests to the store a second | 131,000 | 44,000 | 55,000 |

The time was waiting. One starved relay made every table's appends take seconds, so [parts now float](floating-parts.md), and [such a relay stands aside](slow-relays.md).
At full size, relays also [closed each new connection to admit the next](bugs/full-relay-closed-its-new-callers.md), and callers asked for beacons 35,000 times a second.

### In between

`19af0ad0` had the work on first calls, reads, the store and slow relays, but no floating parts. On the second set, which was the sickest, it left 72% of the commits unfinished at full size, and over three quarters of its attempts at transactions failed.
With no transactions it saved about 8,500 a second for 8 s, and then fell behind, with 78,000 packets a second on the mean relay and 1.6% of them sent again.
At 50% and with fewer copies, four relays stood aside within 35 s, the lake log was on five relays in turn, and 46% of the commits never ended. Moves have been made rarer since, in `077dd29f`, which **no run of `fleet` had.**

### After

| On the third set | `fa67e32f`, 30%, 25 s | `074dd4df`, 30%, 335 s | 40%, 300 s | 60%, 25 s | 100%, 25 s |
|---|---|---|---|---|---|
| Commits that never ended | None | None | 8% | 28% | 59% |
| Half of the machines, 90% and the last had finished after | 25.6, 25.7, 25.8 s | 335.8, 336.0, 336.0 s, where the limit is 335.2 | Never | Never | Never |
| Attempts at transactions that failed | None | 1% | 15% | 37% | 15% |
| A transaction's wait for those ahead, p99 in ms | 1,250, and 692 more | None | None | None | None |
| Commit phase, hottest table: p50 / p99 | 233 / 809 | 303 / 1,372 | 467 / 13,584 | 2,872 / 8,680 | 5,026 / 21,840 |
| The same for other warm appends | 238 / 1,084 | 188 / 1,126 | 363 / 3,167 | 879 / 5,959 | 1,168 / 7,649 |
| The same for first appends | 180 / 950 | 120 / 819 | 191 / 3,522 | 463 / 6,541 | 1,089 / 12,216 |
| The same for transactions | 810 / 2,289 | 406 / 1,866 | 733 / 18,779 | 4,502 / 14,735 | 6,162 / 20,585 |
| A first read's opening | 134 / 613 | 110 / 976 | 187 / 3,840 | 487 / 6,594 | 1,577 / 9,907 |
| Clients: % computing, sending, taken, idle | 8, 10, 6, 76 | 10, 9, 7, 74 | 14, 12, 5, 69 | 12, 15, 3, 70 | 20, 23, 8, 50 |
| Relays | 13, 23, 12, 52 | 15, 22, 4, 59 | 21, 23, 6, 49 | 20, 25, 11, 44 | 23, 29, 14, 35 |
| Store, which waited under 2% for its disks | 9, 35, 5, 49 | 9, 33, 6, 52 | 9, 36, 5, 48 | 8, 33, 7, 51 | 9, 37, 8, 46 |
| What the host took from the least idle store node | 38% | 50% | 49% | 55% | 7% |
| Packets a second on the mean relay | 38,000 | 33,000 | 41,000 | 50,000 | 64,000 |
| Relays that stood aside | | 3 | 13 | 4 | 1 |
| Checked | No | Yes | No | No | No |

The second column includes the loss of a zone. Until 280 s, the median commit of each 28 s took 178 to 272 ms, and the p99 was 730 to 1,631.
**The first two columns are no true pair,** since one is thirteen times as long. A run of 25 s that was meant as the pair gave no tables, for a reason that was not found. The release was not run for five minutes, so nothing shows that it would not have held 30% on these machines.

**Why the last were last.** At 30%, transactions are 10% of the commits and 29% of the slowest 1%, and the hottest table has 30% and 48%. No machine of clients has over 5.7% of them, where an even part is 3.2. The slowest spent 18 to 46% of their time behind their own writer's last call.
A transaction's parts took 233 ms at the median, its verdict 55 and its versions 16. So it now waits for its own slowest table, and for nobody else's.

### The loss of a zone at 30%

At 305 s every process on every third machine was killed: four relays, 17 store nodes, and a third of the clients with their load. No machine was cut off or lost power.
The p99 of all commits was 3.6 s in the 28 s that ended just after the loss, and 4.3 s in the next 27, so **the limit of 3 s is missed.** Every surviving writer's commit ended, and 14 reads of 1.17 million did not.

**Nothing was lost.** A new process found all 977,079 acknowledged commits at their versions, with their 1.88 billion rows, and all 1,173,133 reads were right. That took 440 s.
Over the whole run appends took 214 / 1,523 ms and transactions 534 / 2,846. The longest append took 8.6 s and the longest transaction 9.5. The hottest table's longest gap was 1.75 s, and some commits took over a second until the end.
Subscribers waited 1.3 s at the median, and 0.2% of their deliveries never came. The bill was $13.91 a million. The store's own put took 60 / 237 ms, where its profile is 40 / 160.

### What stands in the way now

| | The measurement |
|---|---|
| A relay's packets | A machine's tunnel carried 100,000 to 110,000 a second at most. The mean relay has 33,000 at 30% and the busiest 42,000, so the whole would need 110,000 and 140,000. At 60%, a relay's get took 75 ms while a client's took 35 |
| Looks at logs | At 30%, relays made about 13,000 gets a second for 3,000 commits and 3,600 reads, counting only the relays that were not killed. A fresh read of a quiet table needs [1, 4 or 9](readers-at-full-size.md), since any writer may go to the bucket. Fewer would need a relay to hold its quiet logs too |
| Sick machines, and the moves that they cause | At 40% the load was held for 175 s, and never again for long. Relays stood aside 13 times in that run. Whether the moves caused the fall or followed it was not found |
| The hottest table | Its appends take 303 ms at the median at 30%, where a put takes 65. Each waits for its pack, the segment under way, its own, and now the lake log. [Several segments in flight](segments-in-flight.md) would take out one of those |
| New handles | At full size they asked for `lake/relays` 4,200 times a second, and 38% of those were throttled. [A remedy](first-commits.md) was taken back |
| One relay thread | It saves about 2,000 commits a second, and half of its time goes to [four requests to the store for each](first-commits.md). `ceiling` is at that edge, and [waited longer than in 0.4.0](runs/after-the-work-on-speed.md) |
| One machine's processors | `tenfold-lake` takes 6.8 to 7.2 ms for a commit, where it took 7.4 to 8.1 and the aim is 5. The store's largest part is [wake-ups](store-requests.md), and the other profiles are flat |

**Wrong guesses.** I took the relays' gets for wide looks past the end of logs with no bookmark. A trace of one relay showed none of those. A cold table took about nine gets, and many others were copies and repeated looks at one position.
I also expected machines that had been measured to stay sound for a run.
