# Connect skipped the first records of a topic that was made again

**Found by** an independent test of Flink and Kafka Connect, run by a model.

**Showed.** A topic was deleted and made again while its connector was paused. Of five new records only the last two were saved, and the task ran on.

**Cause.** Only a record with an old offset and a newer timestamp gave a new topic away. A consumer that kept its position delivers none, and producers choose timestamps.

**Fix.** The table keeps the topic's id with its offsets, and the task compares it at every poll. Offsets stored with no id gain one at their next commit. The error advised a new `lake.writer`, which could skip or double rows. It now advises setting that topic's offsets.

**Test.** `OffsetsTest.topicsThatAreMadeAgainFailTheTaskWithSoundAdvice` and `offsetsWithNoTopicIdResumeAndGainOne`.

**Cost.** It [reads the worker's private fields](../connect-worker-fields.md). A move to a copy of the topic needs its offsets set.
