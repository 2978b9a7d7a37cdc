# Flink's join of several tables at once lost rows

**Found by** an independent test of the connectors, run by a model.

**Showed.** With `table.optimizer.multi-join.enabled`, an inner join of three tables with keys gave one of its three rows. Flink does the same with no lake.

**Cause.** The connector refused only the shapes that it knew to be wrong.

**Fix.** It lists SQL's operators with state that a stream may have, and refuses any other as `unknown-operators`.

**Test.** `RefusalsTest.joinsOfSeveralTablesAtOnceAreRefused`.
