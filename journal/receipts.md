# Receipts: one guard against a lost segment

## The problem

A bucket that loses a segment breaks our assumption, but we promise to notice. In `41b104c` each segment had two puts behind it, its witness and the bookmark, and up to two gets beside it.
A process that opened a quiet log also read 43 positions past its end. That was 29% of `corvid`'s bill, and most of a new writer's 227 gets.
`end` was overwritten 22 times a second, where some stores allow one. Once a small commit is a single put, the guards would cost twice as much as the commit.

The same protection cannot be had at a cost that follows time. A segment that is lost before anything else mentions it looks as if it was never written. So there is now a window, which [the promises](../docs/guarantees.md#what-they-assume) state.

## The options

These are from a model, and not from runs: Poisson arrivals by each workload's Zipf law, claims of 33 ms, relays only, no transactions and no hedging. The figures are dollars for a million commits.

| | `storm` | `corvid` | `tenfold-lake` | `ceiling` |
|---|--:|--:|--:|--:|
| The segments themselves | 0.51 | 2.59 | 1.05 | 4.02 |
| A witness and the bookmark for each segment | 1.09 | 5.59 | 2.27 | 8.69 |
| A receipt and the bookmark every 4 s | 0.01 | 0.68 | 0.26 | 1.63 |
| **The same, with a quiet table's bookmark left behind for a minute** | 0.01 | 0.57 | 0.22 | 1.32 |
| One object a second from each relay, and each log's receipt after a minute | 0.02 | 0.28 | 0.11 | 0.33 |

The example `bill` runs `corvid`'s commits in simulated time, with hedging. There the receipts and bookmarks of all logs, gets included, come to $0.52 of $8.93. The segments' puts are $6.59, about half of it for copies.
Sending a relay's lone commits once, and again only if slow, saved $1.17 but took the warm p99 from 136 to 146 ms, so it was not kept.

The relay's object would save another $0.29 of `corvid`'s $9, and $0.11 of `tenfold-lake`'s $5. For that, every reader without a relay would have to fetch the object of every relay that has lately run. It was not built.

**Where a receipt lies.** The first sketch had one chain of receipts for each log, which any committer would extend over a dead one's segments. A receipt for a committer's *own* run won, for three reasons.
It needs no race for the key. Its first two fields are a true witness in 0.1.0's sense, so a mixed fleet needs no feature, and an old witness is simply a run of one. And only the winner knows whether a segment landed late.
The price is that committers who take turns write a receipt each, and that only the bookmark guards a dead committer's last run.

That was tried once with the crates of `41b104c`, on a lake in memory. They verified, extended and vacuumed a log that had runs, and noticed a loss in it. This build then did the first two, and noticed the loss of their last segment by its witness alone.

**A segment says how far its committer had checked.** Without that, a reader cannot tell a rival's sound segment from one that a refused writer left in a lost place, and must fetch a receipt for every position since its checkpoint.

**Who looks.** A relay looks at the receipts once in 4 s, since whatever was written and lost in between is within the window. Its other claims are the put alone.
Any other writer looks beside each claim that does not follow another at once, so that a rival who has closed is guarded from then on. It also writes its receipt at once if the log was quiet, as it may be gone in 4 s.

## Each change by itself

Requests are counted in simulated time, on 24 seeds with the `s3` latencies and no hedging. The tests are in `testing/scenarios/tests/scenarios/receipts.rs`.

| Change | Before | After |
|---|---|---|
| No look past the end when the bookmark names it | 43 gets for each cold read of a quiet log. The storm of 200 new processes missed its 26,000 gets on 8 seeds | none, and on no seed |
| Receipts | a warm append in memory was 5 requests | 2, with its upload. A busy log's guard takes at most 22 requests in 12 s |
| No read before a claim after a minute's rest, and a relay keeps its hold for ten minutes | 63 gets and 7 rounds | 2 gets beside the put |
| One get for a log that was long still | 5 gets for each table of a snapshot that has not moved | 4 |
| All that, and probes that are sized by the bookmark | 93 requests for a cold read of a quiet table, and 147 for an append, measured from Python | 11 to 13, and 22 to 24 |
| Ignoring the summary of a quiet log that has few segments after its checkpoint | 31 for that append, which opened the log twice | 24 |
| A hint once a second | up to 62 requests for a cold read of a busy table, and 33 in the mean | |
| and a second hint half-way, with a short last probe | | up to 36, and 24 in the mean |

The figures for a quiet table hold while at most five segments follow its checkpoint, which a maintainer sees to. With no maintainer there may be 31, and each is one more get.
A warm writer with no relay has a median of 46 ms, where one put has 40.

## An idle lake

A maintainer's start cleaned every table at once, at 300 requests each, and 100,000 idle tables then cost 333 looks a second. Now a first look is 7 requests, and a dormant table's routine chores are spread at random.
Looks and the records that close past times stretch with the number of tables. A table from which nothing was ever taken is cleaned weekly and not daily, and a vacuum reads 4 positions past a covered end and not 44.
Forty tables at a 2,500th of the rate, which stand for 100,000, cost 65 requests a second in the first week and 83 in the second.

A table that wakes in such a lake may wait an hour for its maintainer. The relay's object above would have told of it. Tables with rows to erase are never put off, so a lake of those costs more until they are erased.

## What only the bookmark guards

Two losses have no receipt to show them, so they go unnoticed if the bookmark has also been lost or put back by a late put. One is that of a dead committer's last run.
The model found the other. A writer sleeps until it is under the floor, and claims the first position of the floor's run in the seconds before that run's receipt is written. It then stalls in its next claim, which meets the loss of the segment just above the floor.

## Wrong guesses

- *A receipt is due, so its run is over.* A claim may be in flight just then, and its segment names a run that ends before it. So a reader that finds such a receipt looks under the segment's own position.
- *Then the first run's receipt is always there to say so.* The largest search trimmed it. A segment's run is now taken from the next segment, where that has it too.
- *If the next segment follows, the log has only grown.* It may be a refused writer's. The model breaks P5 without the rule that a later segment must vouch for it.
- *The bookmark shows a rollback.* Not while a relay leaves it behind, so the relay also looks for its own last receipt.
- *Writing the bookmark cannot hurt.* A timer rewrote one that had been lost together with later segments, and so hid the gap. A committer now looks past the end first.
- *A maintainer's start is its looks.* Trimming the lake log read every table once more, to see that its creation was noted. A head that is already in hand now does.
