# A Flink UNION ALL reordered the changes of a total or a Top-N

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** With three subtasks, `SELECT kg, COUNT(*) FROM s GROUP BY kg UNION ALL SELECT 9999, COUNT(*) FROM s` left a stale total in a table with a key. A Top-N as the second branch left displaced rows.

**Cause.** The step behind a union has as many subtasks as the first branch. Flink rebalances the rows of a branch with one subtask over them, so a key's changes reached the sink in any order.

**Fix.** As the job is submitted, `Unions` sends all the rows of such a branch to one subtask, if they come from an aggregate, a rank or the like. The operators keep their ids. Wrong rows that a job has already written stay, so it must start afresh.

**Test.** `UnionsTest`.

That missed a join with no equal columns, which has one subtask too, and left stale rows in an independent test. Now [every branch with one subtask is sent to one, and other unequal branches are refused](../flink-refusals.md).
