# Flink's MIN, MAX and Top-N of a key column ignored deletes

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** `MAX(n)` and `ORDER BY n LIMIT 2` kept a deleted row if `n` was in the key. A top-1 ignored updates too.

**Cause.** Behind a `ChangelogNormalize`, Flink's planner calls a key's columns constant, and overlooks deletes. It then chooses operators that keep only the best rows so far.

**Fix.** A lake's sink refuses such a plan, and names `scan.old-rows`, with which the planner chooses operators that retract. Old rows alone would not help, since the planned operators have no next best row. To make that hint the default would change the graph of every job that follows a keyed table, and their savepoints would no longer fit. Other sinks and a plain `SELECT` have [their own fix](flink-other-sinks-lost-retractions.md).

**Test.** Flink's `ExtremesTest`.

**Cost.** Such a query needs the hint and a start with no state, or else [keeps its plan until a row is lost](flink-refused-extremes-stranded-savepoints.md).
