# Flink took skipped rows out of an aggregate

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** With `scan.after-version` and `GROUP BY`, the delete of an older row lowered a sum that never had it, or removed the group.

**Cause.** The hint implies old rows, and the sink's check knew only two of the operators that cannot take the retraction of a row that they have not seen.

**Fix.** A lake's sink also refuses aggregates, ranks, limits, sorts and the side of a join whose matches are counted. The source cannot see the plan, so ahead of other sinks this stays open.

**Test.** `PlansTest.skippedRowsAreNotTakenFromResultsThatNeverHadThem`. `KnownIssuesTest` has the other sinks.

**Cost.** Such a query must follow from `scan.version`.
