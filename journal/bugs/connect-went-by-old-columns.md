# Connect went by a table's old columns and its old name

**Found by** an independent test of Flink and Kafka Connect, run by a model.

**Showed.** Beside a running task, a widened float was still rounded, a tombstone left an added column's value, and dropping an unused column stopped the task. Records followed a table that was renamed away.

**Cause.** The task looked up its table once, and its columns again only when a record did not fit.

**Fix.** It keeps the records, looks up the name and the columns at each commit, and converts again if they have changed. If the name has passed to another table, the records are read again for that one.

**Test.** `RecordsTest.streamsLeavePlainRowsWhereverTheyAreCut`, `TaskTest.recordsInHandGoByTheColumnsAtTheirCommit` and `OffsetsTest.recordsGoToTheTableThatHasTheNameNow`.

**Cost.** Each commit reads the heads of two logs. Records stay in memory until their commit, so a busy task commits sooner.
