# A reset of Connect's offsets replayed nothing

**Found by** an independent test of Flink and Kafka Connect, run by a model.

**Showed.** After the consumer group had expired, `DELETE /connectors/NAME/offsets` succeeded and every record was then skipped.

**Cause.** The tables forgot only the partitions that Connect named, and it names those that the group has.

**Fix.** A reset that names no partition forgets all of the connector's topics. One that names only some looks just like a user's `PATCH` of those, so the others are marked until their next commit. If a marked partition's old records come again, the task fails and asks for its offset.

**Test.** `OffsetsTest.resetsWriteRecordsAgainThoughTheGroupIsGone`, `partitionsThatResetsDidNotNameAreNotSkippedInSilence` and `resettingOnePartitionLeavesTheOthers`.

**Cost.** A marked partition takes a third offset.
