# A transaction's rows stay off its coordinator

**Problem.** One relay coordinates every transaction, and all their enclosed files went in and out of it. In `fleet` that is about 117 MB a second each way. On [separate machines](fleet.md) it took in 250, as refused transactions came again whole, and fell behind at once.

## Designs

| Design | |
|---|---|
| The writer saves its parts itself, and then hands over their names | Parts then reach their tables in any order, which needs [closings in any order](closing-parts.md#designs). It also needs a lake position in the writer, and leaves out parts that have read their tables |
| The writer stages the rows beside its call to the coordinator | It saves a hop. But a part whose rows are late holds up all that follow it, so one slow or frozen writer would stall every table |
| The staging call stays open, and is sent again at a failover | It then cannot say that the rows have arrived, which is the same fault |
| **The writer stages the rows, and then calls the coordinator** | Built. No stored byte changes, and it serves any part |

A part is staged if it encloses 4 KiB, and its relay is not the coordinator. A new handle proves its rights to the coordinator meanwhile, so staging adds one hop and no round.
A relay holds 256 MiB of such files, for a minute or until their part comes. What it does not take stays in the transaction.

A hollow part that finds no rows is answered `hollow` by the committer, and not by the relay. That way no route can get one into a log, and the parts that follow it do not wait for it.
The coordinator then aborts the attempt, and the writer sends the transaction whole, as it does after any other mishap. So a failover aborts the transactions whose rows were staged and not yet saved, where they used to be passed on.

## Figures

These are from `scenarios/staging.rs`, in simulated time, with four relays and transactions of three tables.

| | Through the coordinator | Staged |
|---|--:|--:|
| Bytes of calls for each byte of rows | 1.77 | under 1.1 |
| The longest transaction when a relay is killed, on eight seeds, in ms | 281 to 479 | 281 to 572 |
| The same when it freezes | 383 to 1,141 | 506 to 1,039 |

With real processes on one machine, whose two relays have no link to fill, [`transactions` and `transactions-pair`](closing-parts.md#real-processes) showed no gain, and their writers took up to a seventh more processor time.
The gain on separate machines has not been measured. The black-box check's `check-vouchers` demands staged rows, and [an attack](reviews/closings-staging-and-overload.md) found no fault in them.

## How it meets the rest

A part is whole again before any committer looks at it, so its record, its files' places and all that reads or cleans them are as before. Staging takes the right to write that table. With no relay or one, nothing is staged.
The simulation's seeds with carried files stage every part that has any, and catch a relay that fills a part with other bytes.
