# With `auto.offset.reset=latest`, Connect skipped the records that came while a task was down

**Found by** a review of the connector, by a model.

**Showed.** A task started at the end of a quiet partition, and was stopped. When it resumed, it skipped the records that had come meanwhile.

**Cause.** Connect commits no offset until it has passed a record, so the consumer went to the end again.

**Fix.** `Starts` commits the starting position of each partition that the group lacks, and the task saves no record before that.

**Test.** `StartsTest.startsByTheTimeOfDayAreRefused`.

**Cost.** With `latest` or `by_duration`, two requests to Kafka for each assignment.

**Since then,** [the start is a setting](../connects-start.md), which ended the rest and replaced this fix.
