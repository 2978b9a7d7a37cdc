# What transactions wait for, on separate machines

**The question for separate machines.** In simulated time `fleet`'s transactions take 282 ms at the median. On 92 machines, at 30% of its load, they took 893, and at the full load hardly any ended.
Which of a transaction's phases grows, and does one coordinator hold 1,000 a second once readers and long rows are out of the way? One machine cannot offer that rate: the writers, relays and store need about 90 cores for it.
Eight machines for relays, 14 for clients and 24 for the store should be enough, with commits of 100 rows.

**The second question.** Once only stuck attempts are aborted, do `fleet`'s writers hold by themselves with their real rows, and do the links carry those? That takes the 12 relays and 48 store nodes of the whole.

A coordinator now logs each attempt's phases, under `RUST_LOG=ledgerline_commit::transaction=debug`. Each column is one run with no analysts or subscribers, so none is `fleet`. They are p50 / p99 in ms, of the last two thirds of the attempts.

| | Before, 30%, 46 machines | Before, 100% with 100 rows | Only stuck ones aborted, 30%, 80 machines | The same, 100% |
|---|---|---|---|---|
| Attempts that failed | 63% | 53% | None | 41% |
| Waiting for a turn | 27 / 2,598 | 0 / 20,526 | 0 / 0 | 23,031 / 24,048 |
| Its own parts | 451 / 1,315 | 1,589 / 4,584 | 397 / 1,222 | 705 / 1,657 |
| The parts ahead | 3 / 804 | 86 / 4,297 | 86 / 1,054 | 181 / 1,628 |
| Its own closings, and those ahead | 38 and 16 | 326 and 666 | 63 and 116 | 70 and 65 |
| Closing the busiest tables | 87 / 514 | 51 / 581 | 54 / 356 | 40 / 256 |
| The verdict | 501 / 2,789 | 231 / 6,366 | 90 / 734 | 989 / 2,539 |
| The versions | 226 / 2,855 | 857 / 5,775 | 16 / 46 | 137 / 2,149 |
| The whole call, p50 | 9,894 | Never | 1,408 | Never |
| Commits that never ended | 16% | 47% | None | 59% |
| What the host took from the worst relay, and store node | 54%, 24% | 36%, 28% | 27%, 65% | 24%, 60% |

Every kind of machine was over 40% idle in all four. The time was waiting. Five causes are mended below, and [`fleet` still does not hold](where-the-time-goes.md#the-third-table).

## Aborts fed themselves

A committer aborted any part that had waited 0.8 s. Once a slow relay had brought transactions to that, those that only waited for others were aborted too. Each came again whole, and each one behind it had to list all the parts ahead.
At the full rate those lists were what the relays' processors did most: they fetched 66 MB a second of the lake log, and decoded it.

| Option | |
|---|---|
| A longer patience | Not built. It only moves the edge, and a dead coordinator's tables would wait that much longer |
| The lake log's relay holds every abort of its own attempts | Not built. An older transaction must be able to abort a younger one at once, and the request does not say which it is |
| **A committer first asks the coordinator, which answers once the attempt has ended or is stuck in a call of its own** | Built. With one slow relay in simulated time, 2,340 to 2,370 attempts were aborted without it, and none with it |
| After an abort, propose briefly again before listing everything | Taken out. It was meant to spare the lake log. But crossed transactions then show their cycles one at a time, and a spell with two coordinators lasted up to 6.0 s, where the test allows 4 |
| A relay that hears from its coordinator does not look up verdicts | Taken out. A writer that coordinates for itself may tell another committer, and a test then had commits wait over a second |

It only delays an abort, which may come at any time, so the model is as it was. Closings used to go ahead after half a second whatever had become of those in front, which blocked the lone writes just when things were slow. They now wait for all that is not stuck.

**My first version stalled everything for 9 to 12 s,** on separate machines and [when a coordinator was killed](reviews/stuck-attempts.md). A transaction that opened no parts did not tell those behind it how far it had got, and the old aborts had hidden that.
An attempt could also wait six times a patience that grew with the waits themselves. The limit is now twice a patience that follows only the store. The scenario of a lost coordinator passes without either mend, so no test holds them.

## A repeat let parts overtake each other

With that version, 44% of attempts still failed at 20% of `fleet`, in spells, though few calls took over 1.5 s. A part in a busy table waited only for the one that it followed, while that one's pack was on its way.
But an aborted transaction comes again, and its first attempt is then answered at once. So the part after it overtook all that waited for packs, they waited in a cycle, and more were aborted and came again.
A part now waits for every earlier one. In simulated time, with one transaction in twenty repeated, 24 were aborted before and none is now.
Writers that had given up a slow relay also staged their rows at the next, where the coordinator did not look for them. They now send those whole. That was found by reading, and has no test.

## The turns stayed at 128

No counter shows the turns, so this is inferred from the rate. The coordinator took a store for sound only if its latest puts, weighed by their bytes, took under 0.2 s. With `fleet`'s rows they did not, so it kept 128 turns, and ended 50 to 250 a second. Every writer then got stuck behind a transaction of its own.
One part that is saved within 0.2 s now shows the same. The wait for those ahead no longer counts against a turn, and while there is a backlog the turns grow fourfold in a round.
The usual time of a small put was tried first. It follows a sudden slowness too late, and 1,415 transactions were begun at once on a store where the test allows 128.

## A relay kept 10,000 connections

A server left half of its descriptors for the bucket, and these machines allow 20,000. So the coordinator and the hottest table's relay closed a connection for each new one, often under a call. Writers gave those two up 15,650 times in one run.
A server now leaves 4,096. This showed in a profile, as the search for the quietest connection.

## A held-up machine passed for a full link

With no transactions at all, 1% of appends took 5 s, and they were those of one relay's tables. A connection from the worst machine took 15 / 88 / 221 ms at the p50, p90 and p99, where a good one's took 2 / 3 / 5.
Each slow probe cut that relay's [budget](one-rule-for-overload.md), and each quick one gave back less. That cause is inferred, and then reproduced in simulated time. A cut now needs four late looks in a row.
To ask as much before there is any budget was too slow for a link that readers fill: 12 commits of 1,000 took over 3 s.

## What is left: the slowest put holds up everybody

In the third column nothing failed, and a transaction still took a second. Parts keep their order, so each waits for the slowest of some hundreds of puts, three times over. A sixth of that store's nodes were held up, and copies of a put go to the same node.
`examples/waits.rs` shows the same with `noisy=150 delay=2 writers=3000 rate=3000 tables=1500 zipf=1.269 multi=0.1 most_tables=8 relays=6 seconds=9 kb=25`. Each row is one seed.

| | Hottest table | Others | Transactions |
|---|---|---|---|
| No transactions | 229 / 860 | 150 / 775 | |
| As built | 520 / 1,898 | 691 / 1,977 | 1,559 / 2,633 |
| All tables closed at once | 715 / 1,814 | 573 / 1,747 | 1,357 / 2,381 |
| Every table with 20 commits a second closed last | 601 / 1,729 | 509 / 1,581 | 1,442 / 2,374 |
| Parts kept out of packs | 346 / 1,424 | 616 / 1,823 | 1,399 / 2,481 |

No tactic gets near the first row. The last helps most, but by arithmetic it adds 57 MB a second of copies to the hottest relay's link, so it was not kept.
**The cure is [the design in which the lake log orders everything](closing-parts.md#not-built-the-lake-log-orders-everything),** where a write waits for no other table. It changes the format, and has [since been built](floating-parts.md).

## On one machine

Two more changes are for a sound store. A relay that puts over 300 segments a second stinted the lake log's copies like any other's, and now sends five of a segment with verdicts. In simulated `fleet-tenth` that alone took warm appends from 84 / 187 to 78 / 166, and transactions from 288 / 420 to 275 / 395, for $0.31 a million.
Three copies of every part gained nothing more, for $1.70. And a relay now makes a quiet log's looks while its part is staged, before anybody waits behind it. That was not timed by itself.

These are the p99s of three alternating runs on 32 cores, before and after all of it. The host held back cores in the first pair. `fleet-tenth` ran for 15 s over 5,000 tables, and the others for 8 s.
That build sent the five copies whenever a segment of the lake log had two records, which was too much for a narrow link.

| | Before | After | Limit |
|---|---|---|--:|
| `fleet-tenth`: appends | 268, 265, 241 | 270, 234, 236 | 240 |
| Warm ones | 213, 175, 190 | 185, 156, 187 | 200 |
| Transactions | 517, 496, 471 | 490, 435, 455 | 450 |
| `transactions` | 1,488, 451, 505 | 1,595, 481, 538 | 500 |
| `transactions-pair` | 493, 341, 297 | 321, 315, 337 | 500 |

## Not built: moving logs off a slow relay

In three runs within four minutes, one relay of eight lost 54% of its cores to the host, then 36%, then 4%. Another was slow in all three, and two more only in the last. On the next machines it was the store's nodes.
But on later machines one relay stayed nearly dead, and [that alone sank a run](where-the-time-goes.md#the-third-table), so the need is real.
A relay that stepped off the roster would chase the first kind, and each move opens 8,000 logs anew. A relay that is slow because of its own load would hand its hottest log on, and the next would do the same. I found no simple rule that tells the two apart. [One was found later.](slow-relays.md)
