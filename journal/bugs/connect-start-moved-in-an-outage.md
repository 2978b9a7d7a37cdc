# Connect skipped a new partition's records during an outage of the lake

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `auto.offset.reset=latest`, a task was given a new topic while the lake was out of reach. It skipped that topic's records until the lake was back.

**Cause.** `Starts.find` asked Kafka for the end again at each attempt to read the tables' offsets.

**Fix.** The task keeps Kafka's first answer. Before it asks the lake, it commits that start to the group, marked as tentative, for any later task. A task has started once that commit is made. The tables' offsets still overrule it, since the group may have been lost.

**Test.** `StartsTest.partitionsThatComeInAnOutageSkipNothing`, `tasksThatDieBeforeTheLakeHasAnsweredLeaveTheirStart` and `tablesOverruleTentativeStarts`.

**Cost.** One commit to the group for each attempt.
