# Spark's `count(DISTINCT 'x')` gave the number of rows

**Found by** an independent test of engines, run by a model.

**Showed.** It gave 3 for three rows.

**Cause.** Spark offers a count of any literal as `count(*)`, and the catalog took it.

**Fix.** The catalog takes no aggregate. A scan of no columns gives batches that have only a length, which the log knows.

**Test.** Spark's `ReadsTest.aDistinctCountOfAConstantIsOne`.

**Cost.** `count(*)` runs a task for each 33 million rows. They read no file.
