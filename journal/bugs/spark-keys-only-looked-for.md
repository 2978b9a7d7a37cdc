# Spark's merge missed an upsert of a key that it only looked for

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** Version 2 upserted the key 7, version 3 deleted 6 and 7, and 7 stayed.

**Cause.** Spark hands a catalog only the rows that change.

**Fix.** `Lookups` finds in the plan what the key is equated with. The statement first commits on the condition that no row which it scanned has changed. If one has, it lists the keys and claims them. To refuse at that point would have let a stream of other keys starve every merge.

**Test.** Spark's `IsolationTest.aStatementClaimsTheKeysThatItOnlyLookedFor`.

**Cost.** A statement that is overtaken runs its source and its commit twice, and the driver holds the keys. One whose keys are random is refused.
