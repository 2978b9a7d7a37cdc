# Connect left no start in its table in three cases

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `latest` and its group gone, a connector skipped records after its offsets had been set, after its table had been replaced under an idle task, and with a `Cast` before its first record.

**Cause.** A change of offsets set the table's aside, and only the group had the new one. Only a record made a task look for a new table. Any transform was taken to route records elsewhere.

**Fix.** The table keeps the offset that was asked for. A task checks its tables' names as it stops, and at a commit of offsets if it has not for 30 seconds. With transforms and no table in use, the table with the topic's name keeps the start.

**Test.** `StartsTest`.

**Cost.** One look-up for each table at those checks. A table with a topic's name gets one commit with no rows, though transforms may route that topic elsewhere.

**Since then,** [the start is a setting](../connects-start.md), which ended the rest and replaced this fix.
