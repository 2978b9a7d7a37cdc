# Writes go ahead of undecided parts

This design has been replaced by [closing parts by a message](closing-parts.md).

**Problem.** An append waited for the verdict of every part ahead of it (R6), and each verdict for every part ahead of its own (R5). At 1,000 transactions a second some table is always slow,
so `fleet`'s appends took nearly as long as its transactions: a warm p99 of 275 ms in simulated time, where 200 are allowed.

Three things had to stay. Versions have no gaps, times rise with them, and a transaction has one time in all its tables, by which snapshots are cut.
So an append that goes ahead of a part must be dated before that transaction, and the table's committer must know a bound on that time before the verdict exists.

## Designs

Only the last was built. The others were reasoned about.

| Design | Why not |
|---|---|
| A part takes its version when its verdict is noted | It then has another time in each table. Snapshots and reads of the past would need a new way to cut |
| A part takes its version at once, and is empty if aborted | History gets empty versions, and every fresh read waits for verdicts |
| An append is dated just before the oldest undecided part | A busy table's dates then lag by 200 ms, which breaks the order between processes (P7) |
| Blind parts are not ordered against each other | Verdicts' times would not rise with the lake log, which 0.1.0 relies on, and that log has no features. Appends would still wait for every part ahead of them |
| Open parts, with the verdict written as soon as they are saved | It is dated up to 300 ms ahead, and so is every later verdict, those of renames too |
| Open parts, with the verdict written once all are closed | Readers need no change. But appends still wait for two rounds: the slowest closing, and the verdict |
| **Open parts, with the verdict written beside the segments that close them (R21)** | |

The coordinator offers a time by which nearly all recent transactions had saved their parts. A table with two lone commits in the last second takes the offer, and a quieter one places the part as before, which saves a segment.
Each write that passes may push the transaction's time on by a microsecond, so a part has `room` for only so many. Openings end at multiples of 10 ms, and parts that end together share one room.
A brief ticket now counts only from the last undecided part. Otherwise each verdict would add the room of the whole queue, and times would outrun the clock.

## Simulated time

From `examples/waits.rs writers=3000 rate=10000 tables=10000 zipf=1.269 multi=0.1 most_tables=8 relays=12 seconds=9 kb=25`, less its first 4 s. Each row is one seed, and a p99 varies by about 10 ms. Waits are in ms.

| | Warm appends, p50 / p99 / p99.9 | Transactions, p50 / p99 | $ a million |
|---|---|---|--:|
| With no transactions, as a floor | 80 / 154 / 201 | | 3.90 |
| No openings | 170 / 275 / 303 | 203 / 299 | 5.89 |
| Openings that 15 transactions a second outlast | 100 / 204 / 251 | 262 / 358 | 6.36 |
| And the proposal 20 ms before their end | 97 / 196 / 243 | 266 / 355 | 6.36 |
| **As built:** 4 a second, and a third of a put before | 90 / 185 / 233 | 288 / 388 | 6.36 |
| 1.5 a second | 92 / 204 / 267 | 320 / 443 | 6.41 |
| One lone commit makes a table busy | 94 / 183 / 234 | 283 / 387 | 6.51 |
| Three copies of each pack | 92 / 187 / 230 | 280 / 386 | 6.51 |
| Two copies of a segment with a part, not three | 92 / 188 / 246 | 299 / 412 | 5.77 |

With `tenfold-lake`'s commits, warm appends went from 113 / 203 to 88 / 182, and transactions from 155 / 245 to 228 / 293.
With `corvid`'s 15 transactions a second, the warm p99 went from 147 to 132, but transactions from 199 to 270, where 250 are allowed. So there is no offer under 40 a second.

## Real processes

These are single runs, on a machine that other work kept full, with 20,000 commits of history. They show a direction and no more. `fleet-tenth` ran for 15 s over 3,000 tables, and the later build has other changes too.

| p50 / p99 | Warm appends | Transactions | Latest reads, p99 | The store's put, p99 |
|---|---|---|--:|--:|
| After | 99 / 327 | 421 / 682 | 556 | 235 |
| Before | 164 / 647 | 310 / 756 | 285 | 145 |
| After | 87 / 208 | 358 / 487 | 309 | 150 |
| Before, with far more other work | 932 / 3,286 | 1,416 / 3,881 | endless | 323 |
| After, likewise | 348 / 891 | 938 / 1,613 | endless | 136 |

`tenfold-lake` saved everything in three runs of 12 s, but its warm p99 was 1.4 to 4.1 s. Its busiest processes had flat profiles. `corvid`, which opens no part, gave a warm p99 of 140 and transactions at 265.
`transactions-pair` saved everything for 12 s, with a p99 of 471.

On [separate machines](fleet.md), at 30% of `fleet`, the median of warm appends to all but the hottest table fell from 235 to 110. Transactions' rose from 400 to 570, and reads' from 125 to 195.
The p99 of appends stayed near 550. That is one run each, on different machines.

## What it costs

- **Transactions take longer,** since each waits as long as nearly the slowest.
- **A read may wait for a segment.** If the verdict lands first, another table may show the transaction, so a reader goes on until this one does too.
- **A reader that may not write can be refused.** If every relay and writer of a table dies between a verdict and the closing, a paused committer's append may still land ahead of the part, so its version is not final.
  Any reader that may write closes the part, and so does any relay. To give the others the table without the transaction would break P4, and P5 once `resolve` has called it saved.

The last of these costs made openings [a choice of each table](bugs/read-only-reader-after-a-crash.md), by `open-parts=true`. Writing the verdict once all parts are closed would end it too, but keeps the delay of transactions and loses most of the gain.

## The checks

The model has five searches with open parts, and breaks a promise without each of four rules. The simulation has seeds of its own, which catch each of seven mutants. Neither found a fault.
Reading the code found one: a retention ran from a verdict's landing, though a write might pass its part much later. It has a scripted test.

## A coordinator's turns

`transactions-pair` had fallen from 1,473 to 1,129 a second, in a run whose store had a put's p99 of 590 ms. The rule for [turns](two-round-transactions.md#what-the-cap-had-been-hiding) was the same in both builds, but it had a cliff.
Any transaction of over 600 ms cost a turn, so a store that was only slower left 128 of them. Openings would have brought that nearer.

`d6096440` changed that, and **has been taken out again.** Once the turns had grown, that bound was three quarters of the committers' patience, which follows the store's speed. A store that is slow from the start still got 128, which had cured a collapse with real processes.
These are transactions saved a second, of 1,500 on two tables, in simulated time some seconds after every request has become slower.

| Slower by | Before | With that change | Growing as before, but to eight turns for each that is taken |
|---|--:|--:|--:|
| 150 ms | 140 to 250 | all, with a p99 of 1.3 s | all, with 1.0 s |
| 400 ms | about 65 | about 700 | about 600, and a few are never saved |

The last column lost. More transactions were under way when two coordinators crossed, and the longest wait then passed its limit of 4 s.

The change itself lost [on separate machines](fleet.md#losing-a-zone), where both runs with it fell behind and did not recover. The likely reason is that a relay whose link is full sees a slower store, and so kept turns that it should have shed. [A later rule](reactions-to-overload.md#a-coordinators-turns) tells the two apart.
