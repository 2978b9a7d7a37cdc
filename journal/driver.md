# One driver for transactions, with no relay

**Problem.** With no relay, the black-box check's load on twelve machines fell from 229 commits a second to 103, and was still falling
([finding 14](runs/checks.md#what-it-found)). In the benchmark, a transaction on hot tables took over a second, and
[two earlier designs](inbox-tails.md#transactions-two-ideas-that-lost) had not helped.

Figures are from `examples/waits.rs` unless they say otherwise: 400 writers at 300 a second on `s3`, in simulated time. Waits are p50 / p99 in ms.

## Why it collapsed

Simulation had never shown it, because it differed from the check in two ways. Its transactions had two tables, where the check's have about four
(`wide=1`). And its store had no limit (`capacity=`), where the check's machines were at over 80% of their cores. With the first, the median transaction took 4 s.
With both, and a store of 8,000 requests a second, each ten seconds saved 191, 176, 142, 123, 111, 104 and 113 a second. At 12,000 one run collapsed and another did not.
Traces showed two loops. That the twelve machines met the same two is inferred from the likeness.

1. **Transactions thrashed.** Each writer placed its own parts, each through another inbox, so no two tables had them in the same order. Two transactions that
   cross make a cycle, and the younger is aborted. With a hundred under way nearly all are in some cycle, so nearly all are aborted, and come back together as
   scrambled as before. The longer they take, the more are under way. Meanwhile each reads the lake log and polls several boards, which slows the store further.
2. **Followers deposed sweepers that lived.** A follower's patience counts in its own estimate of a put, and it makes less than one a second. When the store's answers
   took 400 ms or more, the estimates lagged far behind. The hottest table then had a new sweeper at almost every position, and most of its segments held one record.

## The design

A relay has neither trouble, since one process places every part, at once and in one order. Nothing in that needs a network. So a writer now posts the
**whole transaction** to the lake log's inbox, and that log's sweeper, the *driver*, does as a relay does. It follows nobody in the tables. Where it meets
a sweeper it asks it, in a post, to stand back for six beats, and takes over. So the hot tables gather in one process, and a transaction passes through one inbox and not five.

The earlier designs moved the lake log to the hot table's sweeper, but left each writer to place its parts. Those were what took the time.

| Step, with `wide=1` | With no limit: transactions | On a store with a limit |
|---|---|---|
| Before | 2,161 / 7,918 | Collapses |
| A driver | 417 / 812 | **Still collapses**, and sooner: it gave up after 5 s, and the writers then drove for themselves |
| It goes on for longer, and keeps its parts in the order that they came | | Recovers at 12,000 a second, and collapses at 9,000 with eight direct writers |
| A writer offers its transaction again before each attempt, and so does a direct one | | Recovers at 9,000, and collapses at 7,000 |
| A follower's beat is at least as long as its last look took | | About 300 a second at 7,000, and about 210 at 5,000 |

These are single runs of a draft of the example. Only the last step was committed (`de6f095`).

**Wrong guesses.**
- I thought that the first step was the whole fix, since with no limit on the store it looked so. Any way back to driving for oneself is taken by everyone at once, when it hurts most.
- I thought that one driver could make no cycles. But a segment sorted its parts by age, which helps when they come from many hands. When one hand brings an old one late,
  two tables whose segments divide them differently end up with different orders. Keeping the order was not enough alone: one stranger's transaction crosses all that lie between its parts.

## When the driver dies

It takes the lake log and the hot tables with it, and leaves parts undecided. At first the hottest table then stood still for up to 2.35 s, over twelve seeds, where the limit is 1.5.
Now a writer whose transaction is with a silent driver posts it again, where the heir will find it, and claims the lake log with an empty segment to be that heir.
That gave 2.08. The trace of the rest showed three heirs in a row, and two old bugs that touch every inbox:

- A sweeper that was displaced wrote a last board that said nobody swept, so all its followers began to race.
- A spare copy of a board could land after the resignation and hide it. For the next four seconds writers posted to nobody, and lost a second each. A resignation is now sent twice.

With those mended and less patience in the lake log, the gap is 0.60 to 0.87 s. Before all this it was 0.60 to 1.44.

## Who drives, and for how long

The sweeper that proposes a transaction's [last part](inbox-tails.md#transactions-two-ideas-that-lost) volunteers, as it has the busiest table already. Waiting for a race in the lake log instead
left two transactions a second with no driver, at 865 / 1,351. The driver stays for 3 s after its last post, and keeps a table down to a third of the usual rate of posts: 340 / 576 against 360 / 643.

A relay volunteers when it finds that a writer has driven for itself, and stays for a minute (`d1db4e2`). That is aimed at [finding 13](runs/checks.md#what-it-found).

## Figures

Means of four seeds, before (`f92f0f4`) and after (`d1db4e2`).

| Load | Hottest table's appends | Transactions | $ a million |
|---|---|---|---|
| The check's: 2,000 tables, 5% transactions | 491 / 6,580 → 316 / 561 | 4,035 / 11,370 → 395 / 645 | 40.6 → 23.8 |
| 20 tables, 5% | 350 / 642 → 282 / 516 | 1,006 / 1,888 → 345 / 599 | 29.1 → 27.3 |
| 1% | 273 / 467 → 272 / 486 | 897 / 1,421 → 343 / 654 | 25.6 → 26.3 |
| 0.1% | 270 / 460 → 269 / 464 | 799 / 913 → 834 / 871 | 24.8 → 25.2 |
| One table, none | 269 / 436 → 266 / 439 | | 17.1 → 17.0 |
| 8 writers at 8 a second, 20 tables, half | 234 / 768 → 218 / 490 | 436 / 1,191 → 318 / 522 | 60.9 → 67.8 |
| 2 writers at 4 a second, 2 tables, all | 110 / 334 → 99 / 295 | 309 / 867 → 273 / 760 | 42.5 → 47.4 |
| Relays, 20 tables, 5% | 57 / 138, the same | 100 / 184, the same | 8.0 |
| Relays and 4 direct writers, 4 tables, 10% | 74 / 944 → 67 / 215 | 124 / 1,049 → 116 / 259 | 7.2 → 7.3 |
| Relays and 8 writers who use none, the check's | 79 / 941 → 69 / 368 | 135 / 1,227 → 122 / 416 | 11.9 → 11.7 |

The backlog of a 5 s outage drains in 2.4 to 3.5 s, where it lasted to the end of the run. The store of 8,000 requests a second saves all 300 commits.
One of 5,000 saves 225 to 238, level for the last two of three minutes.

With real processes, `stalls-bucket` was run with its store on 8 cores of a busy machine, which is too few: they were nearly full whenever there was a backlog.

| | Appends, p50 | Transactions, p50 | Saved a second, of 284 to 288 | Gap after killing / freezing the sweeper, s | Backlog drained in, s (limit 5) |
|---|---|---|---|---|---|
| Before | 10,876 | 13,144 | 219 | 2.38 / 1.09 | 38.1 |
| `de6f095` | 369 | 477 | 286 | 1.03 / 0.91 | **7.5** |
| `d1db4e2` | 325 | 410 | 286 | 0.84 / 0.69 | **8.6** |

There 20 s of `storm-bucket` gave 283 / 592 and $17.5 before, and 281 / 573 and $17.6 after.

**On a quiet machine** of 32 cores, 30 s of `corvid` with no relay ran three times on `f92f0f4` and on `7d0742c`, in turn. Transactions went from 1,000 / 2,115, 1,034 / 2,692 and 939 / 2,808 to 364 / 1,329, 381 / 982 and 399 / 1,447.
Appends went from 377 / 1,117, 408 / 1,270 and 349 / 1,115 to 278 / 875, 281 / 671 and 293 / 1,163, and the cost from $36 to $33 or $34. Both saved every commit: **the old code did not collapse here**, so this does not show that the collapse is cured.
The second old run was [void](runs/performance.md#a-void-run). One `stalls-bucket` of `7d0742c` drained its backlog in **5.6 s**.

**What it costs.** The start of a storm is slower, while the first transactions drive for themselves and the tables change hands: the p99 of writers' first commits went from 1,105 to 1,224,
and with the check's load from 2,092 to 2,551. A small lake that has a driver pays about a tenth more.

**Left.** One writer's process now sweeps every busy table that transactions touch, at 200 gets a second or more for each, and nothing limits how many.
Much more than Corvid's load needs relays. And a lone transaction on a hot table, with no driver about, still takes 0.8 s.
