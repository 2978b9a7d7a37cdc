# Connect skipped a new partition's records during an outage of the lake

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `auto.offset.reset=latest`, a task was given a new topic while the lake was out of reach. It skipped that topic's records until the lake was back.

**Cause.** `Starts.find` asked Kafka for the end again at each attempt to read the tables' offsets.

**Fix.** The task keeps Kafka's first answer. If the lake does not answer, it commits that start to the group, marked as tentative, for any later task. The tables' offsets still overrule it, since the group may have been lost.

**Test.** `StartsTest.partitionsThatComeInAnOutageSkipNothing`.

**Cost.** One commit to the group for each failed attempt.

**Since then,** [the start is a setting](../connects-start.md), which ended the rest and replaced this fix.
