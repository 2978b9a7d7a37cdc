# An endless Flink query that read its own table could undo other writes

**Found by** a review of the known issues, by a model.

**Showed.** `INSERT INTO t SELECT id, ABS(kg) FROM t` in streaming mode ran unchecked. So did a join of a stream with one scan of `t`. Either upserts rows that others may have updated or deleted since it read them.

**Cause.** Only [a query that ends](flink-undid-writes-that-it-missed.md) was checked.

**Fix.** Such a query is refused as it is planned, if its table has a key. It cannot go with `since`: by the version that it read it would conflict with its own commits, and by its last commit it would miss earlier writes. Appends undo nothing, so a table with no key is still allowed. So is a version that the query names.

**Test.** Flink's `IsolationTest.endlessQueriesMayNotUpsertWhatTheyRead`.

**Cost.** Such a job must name a `scan.version` or write another table, even if it is its table's only writer.
