# What Connect's consumer group knows of tables

A table can be ahead of the group. A task that starts must then know which table that is, though it may have been renamed, and whether a user has since asked for those records again.

| Option | Outcome |
|---|---|
| Ask the lake which tables had the name | Not built. A user who renames a table and deletes the group, to fill a new one, would have every record skipped |
| Take a change of offsets for done if a task starts at the wanted offset | Not built. When a partition feeds several tables, the group moves on before each has had a record, and the next task would skip records that were asked for |
| Have the connector change the group itself | Not built. It is not given the worker's address and credentials for Kafka |
| Name the tables in the metadata of the group's offset | Chosen. Whoever else sets or deletes the offset clears the metadata in the same step |

The first three were weighed by reasoning.

A task commits a table's name to the group before it first saves a partition's records there. Before that, it removes any offsets that the table has set aside.
So if the group names a table that has some set aside, the change which set them aside never reached the group.

That costs one request to Kafka when a table first gets a partition's records. Each assignment costs another, and a read of each named table's offsets.
Metadata holds about a hundred tables. Beyond that, those with the oldest records are left out, and the next task [reads every table](connects-start.md#when-the-group-does-not-say-all).

## A copy of the group that was not kept

To outlast the expiry of its group, each connector kept a copy of the group's offsets in a table of its own. That fixed every known case.
An independent test with a real broker, run by a model, then found six new faults, of which most need an operator's action too. It judged the change better on the whole, but the faults were not mended, so the change was undone:

- A connector that may not create a table showed as running, and saved nothing.
- Records were skipped after going back to a backup from before a partition's first record.
- An offset that had been set held in a topic that was made again.
- A connector that was deleted with its group and made again did not fill its new table.
- A connector that changed its `group.id` lost its copy.
- Starts that the build before had kept in tables were ignored.

The copy is a third place, beside the group and the tables, and each way in which the three can differ needs a rule. A smaller version, which kept only first starts, also needed a table of its own, and went with it.
