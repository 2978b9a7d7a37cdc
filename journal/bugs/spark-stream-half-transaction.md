# A Spark stream of two tables saw half a transaction

**Found by** an independent test of engines, run by a model.

**Showed.** Each transaction added 1 to one table and -1 to another, and a third of the batches did not sum to 0.

**Cause.** Each source asked for its own latest version, and applied its own limit.

**Fix.** `Triggers` takes one snapshot for each trigger. A limit cuts all the sources at one time.

**Test.** Spark's `StreamsTest.aBatchHasAllOfATransactionOrNone` and `aLimitOnBytesCutsNoTransaction`.

**Cost.** A limited batch of several tables searches each for its version. Such a query stops if a table is renamed.
