# A merge on doubles claimed none of the keys that it looked for

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** A merge deleted the keys 1.0 and 7.0. It was saved after a racing upsert of 7, which stayed.

**Cause.** Spark normalizes both sides of a join on floats, which hid the key's column.

**Fix.** `Lookups` looks through that step, as it does through a cast.

**Test.** Spark's `IsolationTest.aStatementClaimsTheKeysThatItOnlyLookedFor`.

**Cost.** Such a merge lists its keys, as others do.
