# How Connect's sink knows that a table still follows its source

Three bugs left a table different from its source while the task ran on. In each, only the last option was built, and the others were dropped on paper. Nothing here was timed.

## A table that goes back

After a return to a backup, a repair or a restore, the consumer group is ahead of the table.

| Option | Why not |
|---|---|
| Compare the table's offset with the group's | A table is rightly behind when records are filtered, routed elsewhere, or held by its predecessor |
| Keep the version and time of the last commit in the group | It passes a restore whose `resume` has taken the offsets back |
| Go back by itself | It would write records that a user has since skipped, and Kafka may no longer have the others |
| **Keep each table's own offset in the group, and fail if the table is behind it** | |

The remedy is to delete the group, since each table then skips what it has. Setting an offset would double rows in a partition's other tables.
A backup that is older than the table has no trace of it. A dropped table does leave one until it is purged, so its successor goes on as before. The first attempt expected an error for an unknown id, but its log reads as an empty one, so the test is whether it has reached version 1.
Release 0.4.0 reads the longer metadata, since its pattern passes over the number. Its own metadata has no such number, and is believed as before.

## Keys that two rows share

Under a deferrable key, Debezium sends the insert of a key before the delete of the row that had it. But it also sends events twice after a crash, so an insert that meets a row proves nothing.

| Option | Why not |
|---|---|
| Refuse an insert that meets a row | It fails after most of Debezium's crashes |
| Pass over any delete whose old row differs from the table's | After `ADD COLUMN ... DEFAULT` every old row differs, and would never be deleted. It also misses equal rows |
| Store each shared key as an offset | A large transaction that comes twice would pass the limit of 8,192 |
| Put the earlier row back when the later one leaves | An insert, a crash, the same insert and its delete look just so, in a table with an ordinary key. The row would come back from the dead |
| **Keep the transaction's shared rows in memory, and its id in the table** | |

A delete is spared only if its old row equals an earlier row and not the latest. Any other delete of a shared key fails the task. So does any delete of that transaction after a restart, or beyond 50,000 shared keys.

## Columns that events lack

| Option | Why not |
|---|---|
| Refuse an update that lacks a column in which the old row has a value | It reads a row for each update, and misses a table that was empty at the snapshot |
| Refuse every event that lacks a column | The manual has a new column added to the lake first |
| Refuse it unless the partition's last event had the same columns, or fewer | Built first. An independent test dropped one column and added two, and the dropped one stayed stale |
| **Refuse it unless the partition's last event had the same columns, or the first few of them** | PostgreSQL adds columns at the end |

The place has the number of the last event's columns and a hash of their names. A first event has no such excuse, so a mirror that 0.4.0 left stale stops at its next change.

## The new refusals

| What | Right before? | The way on |
|---|---|---|
| A table is behind the offset that it had reached | Only after `reset_writer`, a new `lake.writer` or a purge | Delete the group, or set the offset |
| A delete of a key that its transaction inserted over a row | If the events came twice | Set the offset, or take a new snapshot |
| An event lacks a column | If the column is the lake's own, or newer than the event | `lake.unsent.columns` |
| An array of only nulls, or of times | If it had one dimension, or whole milliseconds | Another type, or leave the column out |
| A snapshot's timestamp before 25 October 1582 | Seldom | The same |
| A JSON value lacks its schema's type | No | Mend the producer |

The manual's example jobs and the module's earlier tests meet none of them.

## What is left

- If Debezium resumes in the middle of a transaction that shifted keys, a delete can come again without its insert. It then takes the row, and the task fails only if the shift goes on after it. `deletesThatComeAgainWithoutTheirInsertsSpareTheRow` is expected to fail.
- A generated column that is added later, to the lake first, stays null. Its events are those of a source that has yet to add it. `generatedColumnsThatAreAddedLaterAreFollowed` is expected to fail.
- Unwrapped records have no operation, transaction or old row, so none of the rules for events applies to them.
- A compacted topic may lose the insert and keep the tombstone.
