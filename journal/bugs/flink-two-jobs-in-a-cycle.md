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

**Cost.** One commit for each pair of tables, once, and a few reads as a sink opens. So a new table's first rows are its version 2. An independent check had taken them for version 1, and [now asks the table](../runs/flink-replay-restores-its-own-version.patch). To write the note after the first rows would keep the number, but would let two jobs each save once before either saw the other.

**Left.** A cycle through another system, or through a lake that the closing job does not use, is a blind upsert like any other.

**Test.** `RefusalsTest.twoJobsDoNotCopyTablesIntoEachOther` and `copyingIsTurnedRoundAsTheRefusalSays`.
