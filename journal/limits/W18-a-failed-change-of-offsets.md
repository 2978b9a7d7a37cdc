# A change of Connect's offsets that fails halfway

Connect first has the connector change its own offsets, so the tables forget them. It then changes the consumer group's, and does not tell the connector whether that worked.
If it failed, the group was behind a table, and the connector resumes without the call being repeated, the records in between are written again.

| Option | Why it was not built |
|---|---|
| Keep the old offset beside the wanted one, and forget it only if a task starts at the wanted one | When a partition feeds several tables, the group moves on before each has had a record. A task that starts then takes the change for failed, and skips records that were asked for |
| Have the connector change the group itself first | It is not given the worker's address and credentials for Kafka, and a failure between the two steps would then skip records |

The options were weighed by reasoning. The failed call reports its error, and repeating it is safe. `OffsetsTest.changesOfOffsetsThatFailDoubleNoRows` shows the case, and is expected to fail.
