# `repair --give-up` shut a table that was live, or that it could have mended

**Found by** an independent reading of the change that lets `repair` give up a dropped table, by a model.

**Showed.** Given a dropped table's id, the command shut its log for good and reported success in each of these cases.

- The lake log had lost the table's undrop, so the table was live.
- The table had only lost its last segments, which a plain repair mends.
- Another table had lost its part of a transaction that only this one still showed, and nobody was asked to accept that.
- A subscriber had yet to read its last commits, and was not named.
- One read of it had failed, and the next would have succeeded.

**Cause.** The table was verified once, before the repair, and any failure kept it out of the whole repair. So it was neither mended nor read as a witness.

**Fix.** The repair runs first, with that table in it. Only a table that is still dropped, and then fails to verify three times in over a second, is given up. A log that stops the repair itself must also do so three times, and is refused if what is left of it shows a later undrop or write. Each subscriber that is behind needs its own `--give-up`.

**Cost.** Each table that is given up takes over a second longer, and a damaged log two more rehearsals. If the repair mends something and the table's pin or subscriber then refuses, the mending stands, and the command prints both.

If the table's log itself was damaged, its subscribers were still not named, nor was a part of its transactions that another table had lost. A repair now [counts what it cannot read as lost](../repair-plan.md).

**Outside [the assumptions](../../docs/guarantees.md#where-an-assumption-fails).** An undrop that the lake's log has lost cannot be seen once a vacuum has trimmed it from the table's, or if both have lost it.

**Test.** `python/tests/storage/test_giving_up_too_much.py`, and `crates/cleanup/tests/cleanup/giving_up.rs`.
