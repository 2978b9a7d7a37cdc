# Connect skipped a new topic's first records when the table had no offsets

**Found by** an independent test of Kafka Connect, run by a model.

**Showed.** A topic was made again while its connector was paused, after its offsets had been set or its table made again. Three of five records were skipped, and the task ran on. With two such topics the task failed, but one of them still lost records.

**Cause.** The task compared a topic's id only with those in the tables' offsets. It also kept the old position of only one topic from the consumer group.

**Fix.** `Positions` notes the topic's id for each partition as it is assigned. Any change fails the task, and the group gets 0 for every such partition. While an assigned topic is missing, the group gets nothing.

**Test.** `OffsetsTest.newTopicsAreNoticedThoughTheTableHasNoOffsets` and `noOldPositionReachesTheGroupWhenSeveralTopicsAreMadeAgain`.

**Cost.** The task may fail even if the old topic was empty.
