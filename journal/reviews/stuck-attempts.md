# Aborting only the attempts that are stuck

Twenty minutes with the real programs, in a debug build on a machine with several times more work than cores. So only the long waits mean anything.

Each run had three relays, a store on the `s3` profile, and 18 or 32 handles making transactions over three tables, two of them with an update. Beside them were lone appends, snapshots and counts with the read-only key, and six subscribers.
Every relay sent its readers on to the others. Reads were held against what had been acknowledged, and at the end each row, each transaction's two halves and each subscriber's rows were compared. **No answer was wrong.**

| Fault, to each relay in turn | The longest lone append | Before the change, in an optimised build |
|---|---|---|
| Killed, and started again | **9 to 13 s, in 3 of 30 kills** | 0.6 s, in 8 kills |
| The same, once mended | 1.3 s, in 28 kills | |
| Frozen for 6 s | 6.4 s once, and otherwise 1.7. Once mended, 1.8 | 0.9 s |
| Stopped for 100 to 450 ms at a time | 2.8 s | 3.1 s |

**The stall was a deadlock.** A new coordinator's first transactions did not tell those behind them how far they had got, and no part was aborted while its attempt only waited. It ended at the limit on such waits. Both were mended.

In a last run, with lost replies, every kind of call once waited 3 to 7 s, beginning just before the first fault. The cause was not found.
One run of the black-box check, with open parts and 20 faults, passed before the mend.
The change to `scenarios/transactions.rs` only moves helpers and adds a test, so it is as strict.
