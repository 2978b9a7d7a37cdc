# Flink's joins, MIN, MAX and Top-N were wrong ahead of other sinks

**Found by** a review of the known issues, by a model.

**Showed.** Ahead of another connector's upsert sink, a join or subquery on a key kept or lost rows after an update. There and in a plain `SELECT`, the extremes of a key ignored deletes, and an aggregate after `scan.after-version` lost rows that it never had.

**Cause.** Only a lake's sink mended or refused such plans, since Flink shows a source nothing of its job.

**Fix.** `Submission` wraps the environment's executor, and so sees each job's whole graph. `OtherSinks` refuses there what a lake's sink refuses. It gives a join old rows unless that takes rows one by one, asks only for equal columns and does not count that side's matches. No operator is added, so savepoints still fit. A plain `SELECT` is planned with old rows, so its extremes are right. Its graph changes, and a row that leaves its filter comes as `UPDATE_BEFORE`.

To plan every job with old rows would change the graphs that savepoints fit, and the planner would still drop them ahead of joins. To give every upsert as a delete and an insert would send a tombstone for each to a plain copy in Kafka.

**Test.** Flink's `OtherSinksTest`, which also runs the queries of `QueriesTest` into another connector's sink.

**Cost.** Those joins and a plain `SELECT` search for old rows. Such a join's sink gets a delete ahead of each new row. The connector reads more of Flink's private fields, and tells a `SELECT` by the planner's caller. If it missed one, the plan would be refused.

A `JobGraph` that a program sends by itself passes no executor, so it [fails unless the program has had it checked](../flink-refusals.md).
