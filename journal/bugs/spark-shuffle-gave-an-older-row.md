# A shuffle in a Spark stream gave a keyed table a key's older row

**Found by** a review of the known issues, by a model.

**Showed.** After a join that was not broadcast, `repartition` or `dropDuplicates`, a key got an older row of the same batch.

**Cause.** The sink takes a key's last row, and a shuffle keeps no order.

**Fix.** `KeptOrder` numbers the rows ahead of their first shuffle, whatever their source. After the last it shuffles them by the sink's key, and sorts each task's by that number. Beneath a step that cannot carry the number, such as a typed `map`, it sends them back to the partitions in which they were numbered.

**Test.** `StreamsTest.aKeysNewestRowWinsThroughShuffles`.

**Cost.** One more shuffle and a sort in each such batch, also for a join that Spark broadcasts without a hint.

A join of two streams, an aggregate, a limit or a function with state gives its rows in no order, so there [a key with two different rows fails its batch](../spark-unordered-rows.md).

An independent test of the fix, run by a model, found that `IN` and `NOT EXISTS` on a static table gave the oldest row if they were not broadcast. `KeptOrder` runs before Spark makes joins of them, so it now takes such a filter for a shuffle. A later test found the same of a subquery in the select list, so it takes that too, and one in a join's condition.
