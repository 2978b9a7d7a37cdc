# Connect started by time again when its consumer group had no offset

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `auto.offset.reset=latest`, a connector was stopped and its group deleted. It skipped the records that came meanwhile. With `by_duration`, it did so in any partition that had no recent record.

**Cause.** Only the group held the start. And by duration, Kafka's consumer takes no position until a record comes, so there was no start to commit.

**Fix.** The consumer resets to the earliest record, and `Starts` finds the start: from the tables' offsets, or else from a start that a table keeps, or else by time. A table can be replaced, and routes may have used none, so `FirstStarts` also keeps each start in a table of the connector's own. Routes go on from there. Any other task then cannot know how far it had got, and fails until its offsets are set. A second consumer group would expire like the first, and Connect's list of active topics outlives a reset.

**Test.** `OffsetsTest.onlyTheFirstStartGoesByTime` and `routedRecordsResumeWithoutTheirGroup`. `StartsTest.tablesThatAreReplacedWhileItIsStoppedSkipNothingUnasked` and `routesThatHaveHadNoRecordKeepTheStart`.

**Cost.** With those two settings, a table gets one commit with no rows for a task's new partitions. If transforms choose tables, a start with no group reads the offsets of every table in the lake. Each such connector adds a table with no rows for every 2,000 partitions, and reads it at each assignment.
