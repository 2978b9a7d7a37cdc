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
Metadata holds about a hundred tables. Beyond that, those with the oldest records are left out.
