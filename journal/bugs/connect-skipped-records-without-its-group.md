# Connect started by time again when its consumer group had no offset

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `auto.offset.reset=latest`, a connector was stopped and its group deleted. It skipped the records that came meanwhile. With `by_duration`, it did so in any partition that had no recent record.

**Cause.** Only the group held the start. And by duration, Kafka's consumer takes no position until a record comes, so there was no start to commit.

**Fix.** The consumer resets to the earliest record, and `Starts` finds the start: from the tables' offsets, or else from a start that a table keeps, or else by time.

**Test.** `StartsTest.idlePartitionsAndLateRecordsAreNotSkipped` and `routedRecordsResumeWithoutTheirGroup`.

**Cost.** With those two settings, a table gets one commit with no rows for a task's new partitions. If transforms choose tables, a start with no group reads the offsets of every table in the lake.

**Since then,** [the start is a setting](../connects-start.md), which ended the rest and replaced this fix.
