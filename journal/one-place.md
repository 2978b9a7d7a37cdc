# A transaction has one place in the order, in all its tables

**The problem.** Three bugs had a transaction before some write in one table, and after it in another.

## Yielding

A job that yielded to a stream came first in the tables that it had read, and last in the others. To mend that it followed each rival into its other tables, and then each write that followed a rival. [The search was never complete](bugs/yield-overwrote-a-rivals-follower.md): a chain could pass through a key that the job did not have, a third table or an overwrite.

| Option | Verdict |
|---|---|
| Follow only the keys that were yielded | What was there. It overwrote half of later writes |
| Follow every key of a rival | Built and undone earlier. Chains soon reach most writes, and it still missed a third table |
| Treat every table as read, always | A job that never yields would be refused for writes that it never looked at |
| **Once it yields, come before everything since the first read** | Chosen. There is nothing to search for |

A blind write is turned into one that has read its table at the transaction's place. It then stays ahead by the same code as [a statement](one-snapshot.md), partial upserts included. A table in which nothing can be given up, such as one with no key, is only inspected for conditions that its new rows would escape.

**Finding the place takes no guess that could lose a write.** For a table that was opened before the first read, [the look at its head](reads-in-turn.md) tells which commits were earlier. For another, all that is sure is that a commit after the job's first write to it came later.
Dates place the commits in between, and one of those that has a key of the job's refuses it: with a wrong clock, giving way would drop a write in favour of an older one. A second try on the same handle has looked at the table.

Two tables that were updated apart have no one place, so a transaction that may yield fits each table to those before it, though it shows no rows.

## Counts

[The count of an `UPDATE` is a read](bugs/count-was-of-another-snapshot.md) once it is fetched. That was built in `87e329c8` and undone in `109c6576`, since jobs that had not opened their tables were refused. It is back, with that cost, which is that of `SELECT`.
A count holds until a commit touches the rows that its statement searched, so until then later tables are read fresh. The first version refused a commit only if it took away a later row, and so saved counts of two snapshots. Now any table that was read after a count had ceased to hold refuses it.
One count is no read: one that is fetched after later statements have run, with no use of a table after it. A job that only logs its counts at the end could otherwise never land beside streams.

## Isolation

A table that a transaction only reads could become serializable between the writer's check and the commit. That change overlaps the commit's call, so it may be ordered after it. A read has the isolation that its table had then, and the documents now say so. No code changed.

## What the seeded tests found

`test_one_place.py` races a job with random writes and transactions over four tables, and looks for one place that explains all of them. The previous release failed 34 of 150 such races, and 5 of 60 races of counts. Two cases failed on the first version of this rule:

- No table is read past a transaction that was decided after the first read. So a third table could lack one that came before a lone write which the second table showed, for `SELECT` too. The first mend stopped the second table before any such transaction of a table that was open and unread, which left the gap for all others.
- A table that was opened late was placed by the first commit missed in the tables that were read, though an earlier one was sure to be missed in another that was written.

## What a second check found

**That gap was wide.** Any transaction that did not open all its tables first could have it, even on a handle that had used them.

| Option | Verdict |
|---|---|
| Leave room for every table that the handle has used | A job would read its second table stale for the sake of a stream that it never looks at, and then lose to that table's writers. Not built |
| Refuse the commit | Beside a stream of transactions, a second try would fare no better. It is kept for when the cut cannot be extended |
| **Extend the cut** | Chosen. It replaces the first mend |

If a table lacks a commit from before the newest that has been read, the cut takes in everything up to that time, unless a table that was read lacks something as old. Later tables are then read to the same time and lake position, so each transaction stays whole.
The position is that of a commit within the heads' snapshot. A later one would not do, since a head that was read sooner may lack a verdict below it.
Beside such a stream, 115 readers that had opened or used their tables were all right, and none was refused. Of 33 on new handles, 22 were refused as before, for a table that nobody foresaw.

**A fast clock misplaced a yield.** A table that the job had not read was placed at the newest date that the job knew of, in any table. So a date 1.9 s ahead put a stream's next writes before the job there, and after it in the table that it had read.
Such a table now stops before the first commit that the job missed in what it read, but never before the version that the first look showed. If that leaves two such tables with no one place, the job is refused.

**A table that was opened late** was still placed by the newest date that the job knew of, since limiting that date had refused a job whose tables' dates were tied.
It now ends before the first commit that the job lacks anywhere, and ties are broken by the verdict's position. That showed a second fault, which needed no wrong clock: the place took in a commit with that very date, so a job could be ahead of a transaction in one table and follow it in another.
To be placed too early costs only a refusal, since a job gives up no key to a commit from before its first write there.

**A job that added a column** gave up whole keys to an upsert that was whole only for the old columns. In either order that upsert would have kept the new column's values, and they were lost.
A race against a serial twin of the lake found it. Such a job now yields only to deletes in that table.

## Where it meets other features

Changes by key that were turned into reads still reach subscribers as upserts. An overwrite of the job's rows, a restore, or a change of columns that its rows do not fit refuses it. Spark's statements write one table, so for them only the check of later conditions is new.
