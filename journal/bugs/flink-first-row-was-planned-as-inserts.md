# Flink's `ROW_NUMBER() = 1` over a table with no key kept displaced rows

**Found by** an independent test of the Top-N fix, run by a model.

**Showed.** `ROW_NUMBER() OVER (ORDER BY kg, id) = 1` into a table with the key `id` left every row that had ever been first. A sum or a Top-N of such rows counted the displaced ones too.

**Cause.** Flink 2.1 takes every such rank of inserts for a deduplication that keeps the first row to arrive, unless its order is one descending column or mini-batches are on. So it plans for inserts alone, though the operator gives updates.

**Fix.** Such a Top-1 gives old rows to a lake's table with a key. If it has no partition, another connector's sink gets them as deletes. A count, sum, average or longer Top-N right behind it cannot retract, so the job fails at the first displaced row, and the error names mini-batches. To refuse the plan would stop every deduplication whose duplicates never displace a row.

**Test.** `RanksTest`: `firstRowsOfAppendsLeaveWhenDisplaced`, `otherSinksGetDisplacedFirstRowsAsDeletes` and `stepsThatWouldKeepDisplacedFirstRowsFailWithoutMiniBatches`.

**Cost.** An old row for each displaced one.

**Open.** With a partition, another connector's sink that has another key keeps displaced rows. Its key is not in the job's graph, and to send deletes regardless would give a tombstone for each update of an ordinary deduplication. `KnownIssuesTest.otherSinksLoseTheDisplacedRowsOfPartitions` shows it. From reading, so can a filter ahead of such a sink, an aggregate of another kind, a second Top-1, and an aggregate or Top-N behind a join or union.
