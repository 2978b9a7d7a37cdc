# Pins of many tables

**The problem.** `ledgerline pin` took a barrier, which holds the tables that it has seen move, and succeeds once no other table has moved meanwhile.
On 150 tables with three commits a second, some other table moved in each of its ten tries, and the command failed after 13 s. With over 100 busy tables the same call went by dates and said nothing,
also for a program that had asked for `barrier=True`. So one function refused those who needed only whole transactions, and misled those who needed the order.

| Option | Why not, or why |
|---|---|
| Hold every table | A transaction takes 100 tables, and all their writers would wait for the slowest part |
| Try until it settles | Each try holds up to 100 streams again, and a lake with a long tail of tables never settles |
| Refuse only if names have changed | A snapshot by dates is just as whole then, so that refusal helps nobody |
| **Return the reason with the snapshot** | Chosen. `barrier=True` turns any reason into a refusal. `pin` prints it, and its JSON has `by_dates` |

The reasons are a type, `NoBarrier`: a backup, over 100 busy tables, ten tries in vain, or a barrier that got no answer.

**What the test found.** I had left the last reason out. With 160 tables, no relay and streams of transactions, the barrier itself lost its races and timed out, and so would have failed the pin.
A barrier changes nothing whether it is saved or not, so the pin now goes on without it. My first version of the test also held by luck: with a quick reader, a try could fall between two commits of a stream and succeed.

**Where it meets other features.** The snapshot by dates is the one that every reader gets, so transactions are whole, and pins, cleanup and backups see nothing new. A barrier in a backup would end the backup, and is refused.

The test is `barriers::where_no_barrier_can_be_had_a_snapshot_is_refused_or_says_that_it_goes_by_dates`.
How long a pin holds streams on 2,000 busy tables has not been measured.
