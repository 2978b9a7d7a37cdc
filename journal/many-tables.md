# What a lake of many tables costs its relays

**Problem.** `tenfold-lake` saved 1,500 to 2,000 of its 3,000 commits a second. We suspected what follows the tables: openings, reads of floors, receipts, bookmarks and hints.

## The floor

These are for each commit, with Poisson arrivals by each workload's Zipf law, claims of 40 ms and no transactions.

| | Tables written | Segments | Receipts | Openings | A writer's first call to a table |
|---|--:|--:|--:|--:|--:|
| `corvid`, 60 s | 362 | 0.48 | 0.061 | 0.020 | 0.27 |
| `tenfold-lake`, 30 s | 990 | 0.19 | 0.023 | 0.011 | 0.39 |
| `ceiling`, 20 s | 1,978 | 0.78 | 0.145 | 0.049 | 0.88 |
| `fleet`, 60 s | 17,015 | 0.29 | 0.065 | 0.028 | 0.50 |

## Every request

Each process logged its requests, in one run of each. The figures are dollars for a million commits, and include what relays did for readers.
`tenfold-lake` shared its disk with builds, and the store stalled after 10 s, so its passes count three times as much as in a full run.

| | `corvid`, 30 s, before | `tenfold-lake`, after |
|---|--:|--:|
| Segments and packs | 3.01 | 1.24 |
| Further copies of segments | 3.05 | 1.26 |
| Passes, rosters and labels | 0.78 | 2.25 |
| Looks at held logs, mostly for first calls | 0.52 | 0.52 |
| Receipts and bookmarks, written and read | 0.82 | 0.22 |
| Checkpoints and hints | 0.34 | 0.07 |
| Openings, floors, and following the lake log | 0.55 | 0.29 |
| A relay's start: one get for each table | 0.11 | 0.28 |
| The rest of merges and upkeep | 1.41 | 0.28 |

So the suspicion was wrong. The skew is steep, and all that follows the tables is a seventh of `tenfold-lake`'s bill. That workload is short of processor and disk: its relays send 200 MB a second, before the store's three copies.

## What changed

- **[Copies](hedging.md#many-logs) and summaries follow the process's output.** In a flood over 2,000 tables, summaries were a put for every four segments. Their gain by itself is unmeasured.
- **The lake log's checkpoints are spaced by its root,** which has every name and up to 30 s of verdicts. At 20,000 tables that is 505 kB, which a busy lake wrote about once a second and other relays fetched to catch up.
  Now there are 32 more positions between two for each 4,096 entries, up to 256, and such a root is encoded on a thread of its own. In the run above one was written in 10 s.
  A process that opens the whole lake log pays for this with up to 256 segments, where it read 32.

## Not built

| | Why not |
|---|---|
| One object a second from each relay, in place of receipts | By the first table's model it saves $0.08 in `tenfold-lake` and $0.20 in `fleet`, for a second place that every reader must look |
| No read of the floor after a log's first claim | It gains one get on 1 to 3% of commits, and needs a position that cleanup keeps for ever |
| Placing a transaction's quiet parts before its busy ones | It adds a round to transactions that are already near their limit |

## What limits `fleet`

An append waits for the verdicts of all parts ahead of it (R6), and each of those for its slowest table. At 1,000 transactions a second, some table is always slow.
In simulated time, with `fleet`'s commits over 6,000 tables and a free processor, warm appends had a p99 of 261 to 286 ms however many copies were sent. Those are runs of 4 s. The limit is 200.
To meet it, an append that conflicts with nothing would have to take its version ahead of undecided parts, which changes the format. [That was built later](open-parts.md).

## A vacuum of 150 s

The record of [that run](black-box-check.md) was not found, so this is not traced. A vacuum has no deadline of its own. It is a few dozen steps in a row, and took 0.5 to 5.5 s in `corvid`.
Each step may wait 30 s for the store, so a few faults in a row could add up to that.

## Real runs

These are single runs, on a machine that other work kept full, with a history of 20,000 commits.

| `corvid` | Appends | Warm | Transactions | $, and with relayed reads |
|---|--:|--:|--:|---|
| Before, 30 s | 186 | 151 | 275 | not split; 10.61 |
| After, 55 s | 164 | 135 | 226 | 9.42; 9.91 |

The longer run has fewer cold calls, and the later build has other changes too. Going back to the earlier copies would save about $0.50, for 7 ms of the warm p99.

`transactions` saved 2,337 of 3,000 a second while the store kept to its profile. Three quarters of its relays' requests were the gets of looks, for writers who opened a table for the first time.
So two looks at a log are now 1.5 ms apart for each log that is being looked at, up to 40 ms. In simulated time that took a transaction's gets of logs and floors from 4.9 to 1.7, and its p50 / p99 from 241 / 439 to 262 / 417.
It has not been timed with real processes.
