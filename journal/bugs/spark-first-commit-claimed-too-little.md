# A statement that commits first left the keys that it looked for unclaimed

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** Spark deleted the keys 1 and 7, of which 7 was absent. An upsert of 7 with an earlier `since` was then saved, as was an older transaction that moved a row to 7.

**Cause.** The keys were listed only once another commit had overtaken the statement.

**Fix.** A statement lists and claims them before its first commit. One that cannot list them [claims a range](spark-unlisted-keys.md).

**Test.** Spark's `IsolationTest.aStatementThatCommitsFirstClaimsTheKeysThatItLookedFor`.

**Cost.** Every statement that goes by key runs one more job, which reads its source again.
