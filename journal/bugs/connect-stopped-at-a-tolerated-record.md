# A tolerated bad record that came again stopped Connect

**Found by** an independent test of Flink and Kafka Connect, run by a model.

**Showed.** The task said that the topic was made again, and its advice doubled rows.

**Cause.** The table's offset passed a bad record, but its newest timestamp did not.

**Fix.** A tolerated record moves both, once it is in the dead letter queue. For offsets that were stored before, a bad record's timestamp is no sign of a new topic.

**Test.** `OffsetsTest.badRecordsThatComeAgainAreSkipped` and `offsetsWithNoTopicIdResumeAndGainOne`.

**Cost.** A batch of nothing but bad records makes a version with no rows.
