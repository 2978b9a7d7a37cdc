# Without its group, Connect forgot an offset that was set before its first start

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A connector with `latest` was created stopped, and its offset was set to 1. The group expired, and the task started at the end. So did one whose table was created only after it had failed.

**Cause.** An offset was kept only in a table that existed, and a change only in one that had the partition.

**Fix.** [A copy of the group in the lake](../connects-consumer-group.md#a-copy-of-the-group-that-was-not-kept) fixed this, but lost records in other ways. It ended when [the start became a setting, and tables kept what was set](../connects-start.md).

**Test.** `LostGroupTest.offsetsThatWereSetBeforeTheFirstStartHoldOrAreRefused`.
