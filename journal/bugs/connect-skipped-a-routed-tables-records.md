# Without its group, Connect skipped one table's records when another was ahead

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** With `latest` and a router, one table's commit succeeded and another's first commit failed. The group expired, and the second table never got its records.

**Cause.** The task resumed at the lowest offset of the tables that had one.

**Fix.** [A copy of the group in the lake](../connects-consumer-group.md#a-copy-of-the-group-that-was-not-kept) fixed this, but lost records in other ways. It ended when [the start became a setting, and tables kept what was set](../connects-start.md).

**Test.** `LostGroupTest.routesGetTheirRecordsThoughAnotherTableIsAhead`.
