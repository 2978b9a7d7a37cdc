# Two Flink jobs that copied tables into each other undid writes

**Found by** reading, and listed as a known issue.

**Showed.** Each job's upserts put the other's old rows back over saved writes.

**Cause.** Only the graph of one job was searched for cycles.

**Fix.** As a sink opens, it notes the tables that its query follows in properties of its own table. It walks such notes before and after that, and fails as `cycles` if they lead back to it through a table with a key. So the newcomer fails, before it saves a row.

| Where to keep the note | |
|---|---|
| In the writer's name | A job from an older savepoint keeps its name, and the job that fails could be the earlier one |
| In a property that the job takes away as it closes | A task that was given up for dead could take away its successor's, and a crash leaves it anyway |
| In a property that stays | Chosen. To copy the other way later takes one statement, which the error gives |

At first every sink made its note as it opened, so even a plain copy between two tables with no key got its first rows at version 2. An independent check took them for version 1, and failed. Such jobs cannot simply be spared, since one may be the middle of a cycle. Nor can the note go into the commit of the rows, as Java's transactions alter no table.
So a sink with no key waits until a source has a key, or has a note itself. It looks again between reading each batch and saving it. A note always lands ahead of the rows that it tells of, so whichever job notes last sees the whole cycle, before any row has gone round. That may be an older job, which then fails in the newcomer's place.

**Cost.** One commit for each pair of tables that a keyed table's rows pass, once. A sink that needs no note reads the settings of its sources at each checkpoint that has rows. That was not timed.

**Left.** A cycle through another system, or through a lake that the closing job does not use, is a blind upsert like any other.

**Test.** `RefusalsTest.twoJobsDoNotCopyTablesIntoEachOther`, `copiesWithNoKeyAreNotedOnlyOnceKeyedRowsCanReachThem` and `copyingIsTurnedRoundAsTheRefusalSays`.
