# A write waits for no other table

**Problem.** Parts kept one order in all their tables. So a transaction waited for the slowest put of all those ahead of it, once for their parts and twice for [their closings](closing-parts.md), and appends queued behind its closed parts.
On 92 machines at 40% of `fleet`, one relay lost 63% of its cores. Then 57% of attempts were aborted, and a warm append took 2.3 to 3 s in every table, with half of all cores idle. [No tactic helped](transactions-at-scale.md#what-is-left-the-slowest-put-holds-up-everybody).

## Designs

Versions have no gaps, a transaction has one time in all its tables, and a reader that may not write must always finish. So before a write behind an undecided part is answered, something durable must say which of the two comes first.

| Design | |
|---|---|
| [Several segments in flight](segments-in-flight.md) | Not built. It takes about 40 ms off a busy table's appends in a queueing model, and leaves every wait between tables as it is |
| The coordinator promises a later place from its memory | Nothing durable says so. After a crash a reader cannot tell whether an answered write comes before the part |
| A part takes its version when its verdict is noted | It then has another time in each table, and a snapshot must wait for the last note |
| Parts are closed in any order | A transaction still waits for the slowest closing of its tables, with the others closed meanwhile |
| **The lake log says how far each table has landed, and a verdict takes that as its place** | Built, as [R26](../spec/format.md#writing) |
| The same, but a table announces a segment as it sends it | Not built. A write would wait for the lake log beside its own put, and not after it. But a transaction could then commit only just as all its busy tables had landed, and a dead relay's announcement would need a cure of its own |

Segments in flight gain tens of milliseconds, and the waits between tables cost seconds. That chose the design.

## Simulated time

These are from `examples/waits.rs`, one seed each, as p50 / p99 in ms. All have `kb=25` and last 7 to 14 s.

| | Hottest table | Others | Transactions |
|---|---|---|---|
| 3,000 a second, a sixth of the store's nodes held up (`noisy=150`): before | 450 / 1,568 | 574 / 1,812 | 1,526 / 2,562 |
| After | 352 / 839 | 257 / 908 | 675 / 1,427 |
| With no transactions, on an earlier build | 229 / 860 | 150 / 775 | |
| The same load, one relay of six 300 ms away each way (`slow=300`): before | 3,834 / 14,869 | 3,626 / 14,534 | 10,592 / 16,569 |
| After | 248 / 946 | 242 / 1,417 | 762 / 2,020 |
| `fleet-tenth`'s commits: before | 78 / 193 | 78 / 212 | 284 / 455 |
| After | 105 / 178 | 84 / 187 | 208 / 332 |
| `tenfold-lake`'s: before | 110 / 181 | 82 / 180 | 266 / 367 |
| After | 113 / 194 | 83 / 173 | 204 / 308 |
| `transactions`: before | | | 207 / 313 |
| After | | | 164 / 281 |

**On a sound store a busy table's appends lose.** Each waits for the lake log after its own put, where an open part let it pass at once. That is 25 to 35 ms at the median. With 1,000 small commits a second and a relay only 100 ms away, the hottest table went from 79 / 169 to 115 / 206.
These runs sent three copies of such a lake segment, and it now gets five. That was not timed by itself.

## Real processes

`26e3ebec` and the same with this change ran alternately three times, on 32 cores that did nothing else, with the store in memory and 5,000 commits of history. The first two had 3,000 tables, and the three ran for 14, 12 and 8 s. In each round of about 70 s, the cores waited for their host for 1 to 9 s. Every commit was saved.

| In ms | Before | After | Limit |
|---|---|---|--:|
| `fleet-tenth`: appends' p99 | 242, 223, 227 | 227, 224, 231 | 240 |
| Warm ones' p99 | 166, 153, 153 | 159, 159, 162 | 200 |
| Their median | 72, 70, 71 | 87, 81, 89 | |
| Transactions' p99 | 459, 440, 449 | 364, 370, 375 | 450 |
| Their median | 275, 260, 281 | 207, 204, 218 | |
| Dollars a million | 15.4, 15.6, 15.1 | 15.1, 14.8, 13.9 | 16 |
| `tenfold-lake`: appends' p99 | 776, 334, 291 | 248, 272, 255 | 205 |
| Warm ones' p99 | 899, 321, 321 | 233, 253, 252 | 155 |
| Transactions' p99 | 1,014, 473, 428 | 331, 345, 344 | 320 |
| Their median | 260, 257, 252 | 171, 178, 176 | |
| Dollars a million | 4.75, 4.54, 4.67 | 4.82, 4.56, 4.81 | 4.5 |
| `transactions`: p99 | 398, 377, 394 | 345, 371, 373 | 500 |
| The median | 250, 243, 238 | 183, 189, 187 | |
| Dollars a million | 5.58, 5.63, 5.57 | 6.30, 6.30, 6.32 | |

The relays' processor time did not change by more than the runs differ. `tenfold-lake` still misses all its limits. Why `transactions` costs more was not traced.

## The rules

Each name is that of its removal in [the model](../internals/model.md#removing-each-rule), which breaks a promise without it.

1. Only a part that has seen nothing of its table floats (`OnlyBlindPartsFloat`).
2. A verdict's place is no earlier than the table is known to have landed (`BerthAfterLandings`), and its time is after all of that (`DateAfterLandings`).
3. A part that has read the table is a barrier, and so are a change of definition, a fence and the closing of a time. A floating part waits for all up to the last barrier ahead (`FloatOnlyBetweenBarriers`).
4. A committed part takes its version once no other can have had its verdict first (`AskWhoCameFirst`), and only in a head that has reached its place (`BerthFromItsPosition`).
5. A verdict leaves a microsecond for each write ahead of it, and the next one with that place need not. Otherwise 500 verdicts a second would each add the whole queue, and outrun the clock. That does not hold of a part that stopped at a barrier (`RoomPastBarrier`).

**"Not yet" is a verdict too.** What the lake log says of an undecided part travels as the ruling `later`. It is true for good, and may be applied in any order, so readers, relays and committers carry it as they do any verdict.
I first meant each verdict to name the one before it in its table, so that nobody need ask. That took 9 bytes for each part in the lake's state, a rule for forgotten verdicts, and another for repair. A committer now asks the lake log's relay, which takes no put.

**The journal had expected notes to copy the lake's records before a trim.** They need not. An entry matters only to parts that began before it, and is forgotten with the horizon that ends those.

**A feature alone would not have shut 0.4.0 out.** Its committer gives a ticket from a confirmed head before it looks at features, and a verdict from that ticket would name no place. So a segment or a root with a floating part is a frame of version 3, and the ticket and the proposal have names that 0.4.0 cannot decode.
The lake log's own additions are fields that it ignores, so it can still read the other tables.

## Tactics

- A relay leaves a floating part alone for 8 s, unless one of its requests is held up. It used to look its verdict up after 250 ms, and ask for its abort after 0.8 s.
- Floating parts do not wait for each other's packs.
- A committer keeps its confirmed state with the verdicts applied. It used to apply them all again for each one that came. That was not timed by itself.

## The checks

- **The model** has twelve searches with floating parts, and breaks a promise without each of seven rules. My first searches never ended, since each `later` that was noted made a new head to tell the lake log of.
- **The simulation** passed 400 seeds that aim at them, and 250 more with carried files on the last build. It catches each of nine mutants, whose switches were all in one build. In its first 40 seeds it found a bug: a relay kept a table's last report while the same parts had verdicts, and `later` had counted as one. A reader then missed a saved transaction.
- **A scenario of relays that come and go** found a call that took 8 s. A committer's own looks at its log kept restarting the time for which a request counted as held up, so it never sought that verdict.
- **The black-box checks** ran on a build from before that mend, on a machine with five times as much work as cores. `check-openings` passed, with 759 writes that went ahead of parts. So did the first load of the outside check, [carried over](runs/outside-check.patch).
- **Its second load did not pass on those builds.** One run had a needless refusal by a `MERGE`, which 0.4.0 gives too, in a folder. In the next, a relay took over 20 s to drain while nothing in the lake moved, and one comparison was undecided. The full machine is the likely cause, but that was not shown.
- **Two later runs gave no result.** Both ran at idle priority, with up to nine times as much work as cores. One ended in an error of its own, and in the other all five store nodes stayed unhealthy, so calls never ended.
- **Both loads then passed on `a2c02e00`,** once each, with two relays, at normal priority and a load average of 90 to 140. Seed 981803 had 8,323 commits and 80 faults, and seed 774208 had 6,263 and 106. The carried-over check is [a little looser](reviews/loosened-tests.md#the-work-on-speed) than the first.
- **The real 0.4.0** is refused by such tables, and its repair and vacuum ask for an upgrade and change no table: `testing/releases/test_floating_parts.py`.

## What is left

- A writer with no relay waits for a floating part's verdict, as for any other.
- A barrier still waits for every floating part ahead, and holds up all behind. So a load in which many transactions read their tables gains little, and its tickets are longer. That was not timed.
- Every busy table's writes wait for the lake log, so a slow relay or store node under that log delays them all. It delayed them before too.
- Open parts are now written only for the transactions of 0.4.0. Their promises and closings can go once no such writer is supported.
- No golden lake has a floating part.
