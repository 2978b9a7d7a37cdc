# Flink's `ROW_NUMBER() = 1` over a table with no key keeps displaced rows

**Found by** an independent test of the Top-N fix, run by a model.

**Showed.** `ROW_NUMBER() OVER (ORDER BY kg, id) = 1` into a table with the key `id` left every row that had ever been first. A sum or a Top-N of such rows counted the displaced ones too.

**Cause.** Flink 2.1 takes every such rank of inserts for a deduplication that keeps the first row to arrive, unless its order is one descending column or mini-batches are on. So it plans for inserts alone, though the operator gives updates.

**Fix.** Only where Flink plans for updates: with mini-batches, or with one descending column for the order. A Top-1 with no partition then gives old rows to a lake's table with a key, and deletes to another connector's sink. `RanksTest.otherSinksGetDisplacedFirstRowsAsDeletes` and `FirstRowsTest.displacedRowsLeaveWithMiniBatches` show it. It costs an old row for each displaced one.

Where Flink plans for inserts, a sink whose key is not the partition keeps displaced rows, and a later aggregate or Top-N counts them or fails. Two fixes were tried and undone, since each broke jobs that had been right.

- The rank was made to retract. Nothing behind it is planned for that, so a table [lost a key](flink-retracted-first-row-lost-a-key.md), and [aggregates failed and files got rows twice](flink-retracted-first-row-reached-steps-for-inserts.md).
- A guard failed the job at the first displaced row, if a count, sum, average or longer Top-N came next. It [failed right jobs too](flink-guard-of-first-rows-failed-right-jobs.md). To exempt filters would not be enough: a displaced row may be null, lie outside the Top-N, or change a count that is only compared with zero.

A whole fix has to change what the planner takes the rank to give. So [the plan is refused](../flink-refusals.md), unless the sink's key is the partition.

**Test.** `FirstRowsTest` has the refusals, and the wrong rows of each job that is allowed.
