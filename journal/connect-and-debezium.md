# Connect follows a database as Debezium reports it, or stops

**The problem.** A run of other projects' bug reports against a real broker and worker found four silent faults, and one refusal of nearly every record:

| Record | What the sink did |
|---|---|
| A tombstone whose key is `{"id":"P1"}`, read by `StringConverter` | It took all that text for the key, and deleted nothing. Upserts took their key from the value, so all else looked right |
| A null in a field with a default | It stored the default, which `JsonConverter` had put there |
| Debezium's placeholder for a long, unchanged value | It stored the placeholder over the value |
| An empty message | It deleted the row, since `JsonConverter` gives null for it |
| Debezium's dates and times | It refused them as bare numbers, though the schema's name gives the unit |

All had one cause: the tests wrote their own records. `DebeziumTest` now runs the manual's two connectors between a real PostgreSQL and a lake, and compares every row with the database.

## Keys

| Option | Outcome |
|---|---|
| Read a JSON key | Built, but not enough: `Struct{id=P1}`, `"P1"` in quotes and a key that is another column lose deletes too, and the last can delete the wrong row |
| Refuse every record whose two keys differ | Not built. A topic of orders that is keyed by customer, with no tombstones, is ordinary and lands rightly |
| Remember in the task that keys differed | Not built. A restart would forget it |
| Remember it in the table's offsets, and fail at the next tombstone | Chosen. It costs one more offset, in such partitions only |

That failure ignores `errors.tolerance`. The fault is in the settings, so every later delete would become a dead letter while the task showed as running.

That rule first looked only backwards, so a partition that began with tombstones lost them in silence, as one does after its offset is set. Now a table also keeps the offset of the first delete since keys last agreed, and a record with another key then fails the task and names it.
Text like `Struct{id=P1}` is refused at once. The check also came after the key's conversion, so with an integer key such tombstones did become dead letters. It now comes first.

If no record of a partition has both a key and a value, nothing shows that `"P1"` in quotes is not the key's own text. To fail at each tombstone that finds no row would stop compacted topics and topics of deletes.
So the rule for `Struct{id=P1}` became one for all text that another converter may have written: quotes, brackets, an object, a control character, or bytes that are no UTF-8. Avro and Protobuf from a schema registry begin with a zero byte.
To refuse those outright would stop tables whose keys really are such text. So a table keeps one more offset once a record has put a row under such a key, and its tombstones then pass. Kafka's `HoistField$Key` says the same by hand, so there is no new setting.

That left a key that reads as plain text: another column's value, or bare Avro of 16 to 63 bytes, whose length is a printable character. With values that had no record key, the tombstone `P2` deleted the row `P2` whatever it stood for.

| Option | Outcome |
|---|---|
| Refuse every tombstone whose key names no column | Not built. The manual's first example has such keys |
| Fail where a tombstone finds no row | Not built. It stops compacted topics, and misses the delete of a wrong row |
| Refuse it until its own partition has shown such a key to be a row's | Not built. Any partition of a compacted topic may begin with a tombstone |
| **Refuse it at its commit, unless its topic has shown that or the table is empty** | Chosen |

A table keeps one more offset for a partition once a record has put a row under its own lone key. That is saved with the row, so a table that only one topic fills is either empty or has the proof, whichever partition comes first. In an empty table the delete is left out, so that it cannot take a row that comes meanwhile.
The check waits for the commit, since earlier releases kept no such offset: after an upgrade, any later record of the first batch will do.
A topic of deletes alone has no proof, so its user says `lake.trust.keys`. `HoistField$Key` would not do there, since it turns the null keys of other records into keys that differ.

## Aborted transactions

Connect's consumer reads uncommitted records by default, so a table got the rows of every transaction that Kafka Streams or a source connector had aborted, and then their repeats. No test had a transactional producer.
A connector has no say in its consumer's settings, and a record does not show that it is transactional. To demand `isolation.level` would have stopped every connector, most for nothing. So where nobody has set it, the task sets it in the consumer's private field before the first poll.
The consumer of the group's newer protocol has no such field within reach, and there the task refuses to start. `TransactionsTest` has the cases.

## Nulls

The task already reads each record's original JSON for its numbers, so it puts a null back by its path. The same walk restores `NaN`, which the converter writes as text and reads as zero.
A transform may move a field, and several of Kafka's own put defaults for nulls again. So behind a transform such a record fails the task, which names each setting that nobody has set. Routers and `Filter` change no value, and do not count.
Reconfiguring the worker's converter by reflection was weighed and not built: a required field that is left out would then lose its default.

## Events and truncates

The usual advice is to unwrap events with `ExtractNewRecordState`. That transform drops a truncate, so the sink reads whole events, which it knows by their schema's name.
It does not apply a truncate. Several databases may feed one table, and a truncate has no key, so it has no order against the topic's other partitions. The task stops and says which offset to set.

A placeholder counts as a column that was left out, but only if the table has the row. After a change of the key it does not, and a plain partial upsert would have stored null.
The write is made with `since` the version at which the old rows were read, so a row that goes meanwhile refuses the commit.
Copying the value from the old key was not built: its delete may be in another partition, and saved already.

## What the real Debezium showed

- The placeholder has eight forms. An array of integers gets the placeholder's 28 bytes as numbers, and one of UUIDs a hash of them.
- For an unchanged array of floats it sends null. We guessed from its settings that `event.converting.failure.handling.mode=fail` would stop it, and waited two minutes for that in a test. Its PostgreSQL connector 3.4.3 does not pass that setting on. So the sink refuses such a null in an update with no old row.
- The converter at the source also puts defaults for nulls, and then the bytes hold no trace. Only the manual can prevent that.
- The infinite timestamps come as the years 294247 and -290308. We first knew them by their count of microseconds, and `timestamp(3)` got through.
- An interval of 1.000001 seconds came as 1 second, because Debezium computes it in a double.

`debeziumSendsNullForValuesThatItCannotConvert` and `kafkasConverterWritesDefaultsForNullsAtTheSource` show the faults that no sink can see, with no lake.

## Where it meets other features

Records are converted again when columns change, so all these checks go by the columns at the commit. The mark of differing keys is set aside with a partition's other offsets, and a restore leaves it, as it does them.
A table with no key stores the placeholder as it is, since it is a history of messages and replaces no value. Nothing here changes commits, reads or cleanup.
