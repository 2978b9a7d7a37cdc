# Kafka Connect's sink reads the worker's private fields

**The problem.** To skip only what it has saved, the sink must know a topic by its id. To refuse a number that the converter has changed, it must see the record's bytes. Connect's API gives a task neither.

Only the last option was built, so there are no numbers for the others.

| Option | Judgement |
|---|---|
| Timestamps, or a hash of the last record | A consumer that keeps its position delivers no old offset to compare. Compaction and retention take the last record away |
| An admin client of the sink's own | Every connector would need the brokers' address and credentials again, and those that exist would stay unsafe. It adds a request to each commit |
| The consumer's metadata, by reflection | It needs no setting and no request, and gives the id by which the records were fetched |

`Worker` holds all the reflection. `OffsetsTest` and `RecordsTest` fail if a new Kafka moves those fields. On a runtime that lacks them the task warns and goes by timestamps, since refusing would stop connectors that work.

The id is part of the name of the timestamp's offset. A third offset for each partition would have stopped tables with over 2,730 partitions.
The timestamp stays, because a log that was cut short gives new records old offsets under the same id.
