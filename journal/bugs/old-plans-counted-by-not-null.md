# A plan counted the rows of a replaced table by another version's NOT NULL

**Found by** an independent test of the connectors, run by a model.

**Showed.** A Spark frame was made while `kg` was `NOT NULL`. After a replace with nulls there, `count(kg)` counted them, and `kg IS NULL` found none. Flink did the same for a version before a replace.

**Cause.** The optimizers took the column out of the scan, and only the columns that were left were checked.

**Fix.** Spark refuses any scan of a version that shares no column with its plan. A wrong guess was that this was enough: for `IS NULL` the optimizer drops the scan itself. So `DroppedScans` checks each table that has left the plan, which costs a request only then. Flink's read of a named version also checks the columns that are `NOT NULL` today.

**Test.** `NamesTest.aFrameFromBeforeTheReplaceCountsNothing`, and Flink's `ViewsAndReplacesTest.versionsBeforeReplacesAreNotCountedByTodaysNotNull`.
