# Spark's `DELETE FROM` a view of a cached table failed

**Found by** an independent test of the Spark connector, run by a model.

**Showed.** It ended with an internal error.

**Cause.** Spark cannot plan a delete once a cache has taken its table's place. The connector makes a truncation of it, but did not look through a view.

**Fix.** It looks through a view of the whole table.

**Test.** `SqlTest.aViewOfACachedTableCanBeEmptied`.

**Cost.** None.
