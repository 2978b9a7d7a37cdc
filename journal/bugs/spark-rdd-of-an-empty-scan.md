# A write from the RDD of an empty scan undid other writes

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** A frame found no row for a key, and another writer then added one. An upsert or an overwrite from the frame's RDD erased that row, and an insert doubled it.

**Cause.** Adaptive execution drops a scan that gave no rows, and only the last stage was traced.

**Fix.** `AdaptivePlans` finds the whole plan of a last stage, and the RDD is traced by that. The adaptive plan itself is not wrapped, since Spark expects it at the top of a query.

**Test.** Spark's `InputsTest.anRddIsTracedToAScanThatGaveNoRows`.

**Cost.** Each query looks through the adaptive plans that read a lake and are still in memory.
