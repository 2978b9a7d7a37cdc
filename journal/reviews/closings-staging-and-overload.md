# Closings, staged rows and overload, under faults

A model that wrote none of them attacked [closings by message](../closing-parts.md), [staged rows](../staged-rows.md) and [the rule for overload](../one-rule-for-overload.md), with an optimised build of the real programs.
Every client had the relays' spelling of the endpoint, and so used [vouchers](../relay-rights.md). The store had one node and the `s3` profile, on a machine that was busy with other work.

Both hunts, the reading and the fixes shared one hour. The runs went two or three at a time: those of closings and staging add up to 33 minutes, and those of overload to 29.

## Found and fixed

Nothing was lost or saved twice. The two wrong answers both need a bucket that has lost segments.

| What happened | Cause | Now |
|---|---|---|
| After `repair` had called the lake sound, snapshots showed half a transaction | A table lost a segment before its receipt, and the verdict named that position as its open part's place. Readers take such a head for one that is older than the verdict. Repair closed parts only in logs whose receipts told of a loss | The verdict is proof of the loss: `a_repair_places_such_a_part_though_only_its_verdict_tells_of_the_loss` |
| The same, after a repair of the lake log | A part whose verdict was lost stayed undecided, and hid a saved transaction behind it until the table's next write. This needs no open part | Repair has such parts aborted, before it looks for torn transactions: `a_repair_shows_a_saved_transaction_that_stood_behind_one_whose_verdict_is_lost` |
| With one node of the store down or frozen, a new reader with read-only credentials was refused every recent time, beside a healthy relay | It asked the relay only once its own write had been denied. No write is denied for certain while a node that might agree is silent | It also asks when that write fails, or has taken 4 s: `test_a_relay_closes_it_while_a_node_of_the_store_is_away` |

The first search for torn repairs only asked whether any transaction was torn, and so drowned in those that had been given up. The second cause showed once the torn ones were counted against the ids that were given up.

## What held

| Tried | Size | Held against |
|---|---|---|
| Transactions and lone writes of up to 30 kB on five tables, with three relays and with none. Relays were killed, frozen and stopped, alone and together, also while their puts to the lake log landed late. Beside them ran pins, vacuums at a retention of 5 or 8 s, backups and their takeovers, repairs, drops and undrops, renames and changes of columns | 23,400 writes, 93 faults | Each write is whole or absent, as its caller was told, with the right bytes. Reads of the latest version, of old ones, of past times, of pins and of backups agree with the versions that writers were told. So do subscribers, relayed and polling, some of which slept past the retention |
| Upserts, deletes by key and named writers that race on 40 keys in and outside transactions, with a few partial upserts, updates, overwrites and restores, while relays fail | 16,700 commits | A replay by version on plain rows, and each named writer's sequence |
| Every relay and writer is killed at once, with open parts at the ends of the logs | 23 times | A read-only reader with no relay has every acknowledged write, and no half of any. Its versions are the same after the next writes |
| Copies of those lakes lose up to six last segments of up to three logs, and are repaired | 139 times | The same, but for the two faults above |
| Surges on links of 0.7 to 2 MB a second, and a store that alternates between fast and up to 900 ms slower. Relays were frozen for up to 35 s, and killed. Requests for permits failed. Timeouts were as short as 0.6 s, and commits went by relay, by inbox or by either | 31,800 writes, 183 faults | None of 8,700 refused writes was saved. `resolve` settled 2,600 unknown outcomes rightly |
| `lake/rosters/busiest` is emptied, cut short or overwritten in a lake of 265 tables, while relays restart | 88 times | No relay failed to start or to serve |

In the run that kept its history, two thirds of a sample of the busiest table's segments had open parts. No fault was aimed at one promise or one staging call: chance placed them.

## The black-box checks and vouchers

Each party in the rig reaches the store by addresses of its own. A short run of `lake` proved 147 rights by writers' own permits and none by a voucher, and staged no part. With `--followers` there were 29 vouchers, as relays then share an endpoint with each other.
A client that cannot vouch also reads the bucket itself, so the analysts and subscribers of those checks never read through a relay.

`check-vouchers` and its short form give every party that shared endpoint. Ten short runs proved 231 to 589 rights by vouchers and none otherwise, staged 5 to 46 parts, and passed. The long form has not been run.

## Left open

- Until a repair or the table's next write, readers still show half of such a transaction. A reader could tell, by reading the head again after a verdict that names a later place. That would cost a round whenever a read races a transaction.
- `repair` beside a vacuum that trims failed four times with `CorruptError`, for a checkpoint that was gone. The lake was sound, and the manual says to stop all else first.
- A barrier over five busy tables took up to 77 s under these faults.
- One takeover of a backup added 20 rows to one table. From reading, they were appends that had queued behind a part with no verdict. Later runs checked each such row, but none added any.
