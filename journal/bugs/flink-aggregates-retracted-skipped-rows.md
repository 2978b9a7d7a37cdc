# Flink took skipped rows out of an aggregate

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** With `scan.after-version` and `GROUP BY`, the delete of an older row lowered a sum that never had it, or removed the group.

**Cause.** The hint implies old rows, and the sink's check knew only two of the operators that cannot take the retraction of a row that they have not seen.

**Fix.** A lake's sink also refuses aggregates, ranks, limits, sorts and the side of a join whose matches are counted. Ahead of other sinks, they are refused [as the job is submitted](flink-other-sinks-lost-retractions.md).

**Test.** `PlansTest.skippedRowsAreNotTakenFromResultsThatNeverHadThem`. `OtherSinksTest` has the other sinks.

**Cost.** Such a query must follow from `scan.version`.
