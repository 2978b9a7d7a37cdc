# Behind a deduplication by event time, a Flink join kept rows that had stopped matching

**Found by** an independent test of the connectors, run by a model.

**Showed.** A key's latest version was joined with a limit, and the sink kept the row after a version had passed it.

**Cause.** The deduplication gave no old rows, since those [erase versions](flink-old-rows-erased-versions.md) in a temporal join that shares it.

**Fix.** `VersionedView` gives each old row the time of its new one, which overwrites it in a temporal join. A second deduplication for the join would have changed the job's graph, so that no savepoint fitted.

**Test.** `PlansTest.versionsThatStopMatchingLeaveJoins`.

**Cost.** Two rows for each update.

A condition on that time itself fails for the old row too, so it [is refused](../flink-refusals.md).
