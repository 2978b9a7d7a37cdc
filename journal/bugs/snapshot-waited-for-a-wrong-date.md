# One misdated commit had snapshots of busy tables refused until its date came

**Showed.** A store misled one committer, which dated a commit ten minutes ahead. For those ten minutes, any snapshot of that table and two busy ones waited 16 s and was refused. So was one of any table to which the date had [spread](B11-order-between-processes.md).

**Cause.** The cut is the newest date, and a snapshot read again until no table had news up to it. Busy tables with right dates always had.

**Fix.** R10: a round need only find what came before the last round's news. So a snapshot of the latest versions lowers a cut that is over 4 s ahead to that news, and each table keeps what it had up to the cut under which it was last read.
A table is read again only if all that it has is under the new cut, so nothing is taken back.

**Test.** `a_snapshot_of_busy_tables_does_not_wait_for_a_date_that_is_minutes_ahead`. The model's `order` searches may lower the cut after any round. The mutant is `r10-lowered-cut-takes-back`.

**Cost.** Such a snapshot is fresh, whole and in order, but no one time gives the same versions. It may take a round for each table whose date is ahead. Between processes it is ordered only as far as their clocks agree, as any snapshot is.
