# A merge listed its keys from a source that had changed

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** A merge from JDBC looked for the key 7. Another writer upserted 7, and the database lost it. The merge was saved with no conflict.

**Cause.** Every plan without a random expression was taken to give the same rows twice.

**Fix.** `Reruns` knows the sources that do: a lake's tables, files, constants, checkpoints and a stream's batch, also behind a cache or an RDD. The keys of any other are not listed.

**Test.** Spark's `IsolationTest.aMergeFromAnySourceConflictsOnlyOnItsKeys`.

**Cost.** A statement from another source is refused by every racing change of the rows that it scanned, unless the source is checkpointed.

Since then, [such a source is checkpointed](../spark-runs-once.md), and its statement conflicts only on its keys.
