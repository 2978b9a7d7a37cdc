# A Flink `REPLACE TABLE` with constants did not wait for all its rows

**Found by** the test of another fix.

**Showed.** In streaming mode, a query that ends but has `VALUES` replaced its table at its first checkpoint. If it was then stopped, the table had only some of the new rows.

**Cause.** Flink calls the source of constants unbounded, and an endless query replaces its table with its first rows.

**Fix.** That source counts as bounded.

**Test.** `ReplaceTest.queriesWithConstantsWaitForAllTheirRows`.

**Cost.** None.
