# Open parts are closed by a message

Only the transactions of 0.4.0 still go this way. Others have [floating parts](floating-parts.md).

**Problem.** A lone write waited for the verdict of every part ahead of it, and so for the slowest table of every transaction ahead. On 92 machines an append to a quiet table waited 1,036 ms at the median for a put of 87, behind parts that waited for one starved relay.
[Parts that were open until a time](open-parts.md) cured that, but their verdicts raced the segments that closed them. A crash between the two left a reader that may not write with no answer, so they were off by default.

## What cannot be had

A reader that finds a verdict must give the part its final version. So every write that goes ahead must have landed before the verdict is sent, and a write whose segment is sent later must go behind, and wait.
From the closing in one table until the verdict lands, that table's writes wait for the closings in the others, and for the lake log. The designs differ only in how short they make that.

## Designs

These are from a queueing model of `fleet`, for 10 s and one seed, with no processor or link. Waits are p50 / p99 in ms. A busy segment has two copies, which matches the simulation best.

| | Warm appends | Transactions | |
|---|---|---|---|
| No transactions | 87 / 172 | | |
| Writes wait | 147 / 252 | 225 / 333 | The old default |
| Open until a time | 90 / 179 | 325 / 441 | It strands readers |
| Closed by a message, in any order | 117 / 209 | 271 / 396 | The writer sends the parts, and the order of closings is theirs |
| **Closed by a message, in the order of the log** | 115 / 215 | 321 / 440 | Built |
| The lake log orders everything | 122 / 219 | 185 / 389 | See the end |

To close in any order saves transactions about 50 ms, and appends nothing. But only the dead committer would know that order. Its successor would have to learn or force every open part's verdict before it wrote anything,
segments would have to list the closings, and a reader would have to apply verdicts in the lake's order, where today any order will do. In the order of the log, a successor just closes them all, so a failover takes no more rounds than before.

## The rules

[R21](../spec/format.md#writing) has them exactly. Each name is that of its removal in [the model](../internals/model.md#removing-each-rule), which breaks a promise without it.

1. Only a part that has seen nothing of its table is opened (`OnlyBlindPartsOpen`).
2. A segment closes every open part but the last `open` of them. That is 0 unless its committer won the segment before (`OthersCloseAll`).
3. A committer promises a part its place with no segment, if it won the last segment (`OnlyTheWinnerPromises`) and that is confirmed (`PromiseFromConfirmedHead`).
4. It waits while a claim has a write that passes the part (`PassingClaimDelaysPromise`), even a claim that seemed to fail (`FailedClaimMayLand`).
5. Its later claims close the part (`NextSegmentKeepsPromise`).
6. The ticket is taken at the closing, so its time is after every write that passed (`DateFromClosing`). Verdicts are no longer dated ahead, and parts need no room.
7. The verdict names the ticket's position (`VerdictNamesPlaces`), and places the part only in a head that has reached it (`PlaceFromTicketsPosition`).

The rest is tactics. The coordinator closes a transaction's parts once it and all ahead of it have saved theirs, and closes the tables within a third of the busiest's rate after the others. It waits for two thirds of the time after which a committer would abort them.

**A wrong start.** I first had a committer own each part that it had saved. But it may win a trimmed position with that part, while a rival has saved the same part in the true log. Ownership is therefore of a segment's id.

## Simulated time

From `examples/waits.rs` with `kb=25`, one seed each, and `opens=0` for the old default. A p99 varies by about 10 ms.

| | Warm appends | Transactions | $ a million |
|---|---|---|--:|
| `fleet`: writes wait | 173 / 280 | 208 / 301 | 6.61 |
| Closed by a message, all tables at once | 157 / 262 | 284 / 376 | 6.77 |
| And the busiest last | 132 / 252 | 308 / 414 | 6.79 |
| All at once, with three copies of a segment in which a write passes | 139 / 240 | 262 / 346 | 7.23 |
| **As built:** the busiest last, and three copies or more | 119 / 221 | 282 / 407 | 7.39 |
| Three copies, and only the very busiest last | 131 / 261 | 282 / 421 | 7.27 |
| Three copies, and quiet tables open their parts too | 127 / 240 | 289 / 423 | 7.32 |
| Five copies, with both of those | 119 / 227 | 268 / 361 | 8.84 |
| `fleet-tenth`: writes wait; pass | 133 / 250; 87 / 209 | 177 / 300; 234 / 369 | 11.36; 12.42 |
| `tenfold-lake`: the same | 120 / 220; 112 / 204 | 156 / 265; 191 / 312 | 6.81; 6.98 |
| `corvid`: the same, had its parts been opened | 60 / 137; 58 / 134 | 116 / 214; 140 / 243 | 10.75; 10.73 |

With few transactions, a write waits about as long for a closing as it did for the other parts, so only the transaction loses. A coordinator therefore offers to open parts only within 2 s of having had eight under way.

The rows of `fleet` are `writers=3000 rate=10000 tables=10000 zipf=1.269 multi=0.1 most_tables=8 relays=12 seconds=9`. Parts that were open until a time gave 90 / 185 and 288 / 388 there, so **this gains about three fifths of what they did,** and misses the 190 ms that `fleet` allows.

## Real processes

One build with open parts and [staged rows](staged-rows.md) turned off, and one with both on, ran alternately three times on 32 cores, with 20,000 commits of history. `fleet-tenth` ran for 15 s over 5,000 tables, and the others for 8 s.
The host held back some cores in the first two pairs. Each cell has the three runs' p99 in ms, and every commit was saved.

| | Off | On | Limit |
|---|---|---|--:|
| `fleet-tenth`: warm appends | 343, 251, 243 | 264, 225, 180 | 200 |
| Their medians | 154, 124, 121 | 96, 97, 85 | |
| All appends | 383, 320, 282 | 356, 298, 260 | 240 |
| Transactions | 581, 494, 428 | 665, 567, 501 | 450 |
| Dollars a million | 14.20, 14.70, 14.80 | 15.10, 15.50, 15.90 | 16 |
| `transactions` | 1,592, 641, 546 | 1,119, 638, 600 | 500 |
| `transactions-pair` | 439, 322, 447 | 413, 402, 510 | 500 |

So warm appends gain about a fifth, and transactions lose about 75 ms, which takes `fleet-tenth`'s past their limit in every run. The last two workloads have no lone write, and open nothing.

## Through each interface

A transaction appends the same rows of two numbers to three tables, through open handles, and SQL does so with three `INSERT ... SELECT` from a frame. The cluster is `cluster up --relays 3 --profile s3`, on a machine that was busy with other work.
Each cell has the median and the longest in ms, of 30 whole calls, or 5 for a million rows. The interfaces took turns. In the last three rows, 16 threads of transactions and 6 of appends keep those tables busy, which is a load that opens parts.

| Rows in each table | Python | SQL | Java |
|---|--:|--:|--:|
| 10 | 83 / 133 | 134 / 172 | 106 / 242 |
| 10,000, which are staged | 106 / 196 | 153 / 215 | 109 / 170 |
| 1,000,000, which are uploaded | 1,248 / 1,344 | 1,294 / 1,483 | 1,304 / 1,311 |
| 10, beside the load | 138 / 209 | 197 / 263 | 158 / 221 |
| 10,000, beside the load | 176 / 258 | 251 / 313 | 190 / 278 |
| 1,000,000, beside the load | 1,769 / 1,888 | 1,713 / 2,023 | 1,464 / 1,723 |

## The checks

The model has nine searches with open parts, and breaks a promise without each of ten rules. The simulation ran 950 seeds that aim at them, and catches each of eight mutants, whose switches were all in one build.
The black-box check's `check-openings` passed once, with default settings and writes that passed parts. It no longer lets a read-only reader be refused the latest version. None of these found a fault.
[An attack](reviews/closings-staging-and-overload.md) found two in repair.

## How it meets the rest

| | |
|---|---|
| Open handles, changes of columns | A change of definition is never open and never passes. It closes all parts, and is checked against them |
| Transactions, redone statements | A part with a basis closes all ahead of it. A write that conflicts with an open part waits for its verdict. The seeds from 2^53 mix in statements, sinks and merges |
| Keys | A change by key is opened only if it overrules. The black-box check's bursts run upserts, deletes and `since` past open parts |
| Carried files, compaction | An open part is in the queue, whose files cleanup copies and spares. A compaction passes. The seeds from 2^56 + 2^53 carry files |
| Vacuum, erasure, pins | Bookkeeping takes effect at once and closes nothing, as before. A fence has a dead transaction aborted. All that passed has landed before the verdict, so a retention may run from that |
| Subscribers | They take commits from heads, and so in version order. A head from before the place stops short of the part |
| Drop, undrop | Neither is open nor passes |
| Backup | A cut goes on to the place that the verdict names, which never lies past the cut's lake position: `a_cut_goes_on_to_the_place_of_a_committed_part_and_no_further` |
| Repair | A verdict may name a position that was lost, so a shortened log gets a segment that closes its parts: `a_repair_places_a_part_whose_verdict_names_a_lost_position` |
| Adopted files | An import is a change like any other. Nothing else touches them |
| The catalog, the connectors | They commit and read through the same writer and heads. No test of theirs aims at open parts |
| Read-only callers | They never wait or write: `by_default_a_reader_that_may_not_write_reads_what_a_dead_coordinator_committed`. The simulation's auditor no longer has a writer go before it |
| No relay | Only a relay offers to open a part. Any committer closes one, by any route: `another_committer_gives_a_ticket_only_by_closing_the_part` |
| Older logs and builds | Timed parts are still replayed, and `upgrade` closes one that was left open. A log takes the feature `passing-writes` with its first open part. If an older build drops a verdict's places, readers wait for the note, and are never misled |

## What is left

- No limit above is met in every run. Appends need [several segments in flight](segments-in-flight.md), and transactions the design below.
- Under eight transactions at once, a slow table still holds up the lone writes of the others. So does any part that has read its table, and every part in a lake with no relay.
- A committer aborts an open part after the same time as any other, though it holds up no lone write.
- No golden lake has an open part of the new kind.

## Not built: the lake log orders everything

It has [since been built](floating-parts.md). Parts could be closed by nobody. Each table would tell the lake log's committer how far it has landed, and a verdict would take the latest such position as its place. A lone write behind an undecided part would wait for one lake segment, which either has that verdict or says that it will come later.
Transactions then wait for no other, and need no order. In the model that is no better for appends today, and far better for transactions. With several segments in flight it gives 74 / 127 and 143 / 236, where the built rule gives 83 / 146 and 239 / 335.
But every busy table's appends would need a record in the lake log, and notes would have to copy those before it is trimmed. It is the design to try if transactions must get faster.

With several segments in flight, closing the busiest tables last also stops paying: it gave 69 / 172.
