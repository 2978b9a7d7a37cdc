# Spark refused safe writes from a copy of their table

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** An append of another key refused a merge from a cache. A saved overwrite from a checkpoint could not be repeated. `DELETE FROM` a cached table failed inside Spark.

**Cause.** Any change since the copy refused a write, even the write's own. Spark put the cache in the place of the delete's target.

**Fix.** In a table with a key, a change of rows gives the copy's version as `since`. A repeat is not checked. A delete of all rows is planned as a truncation.

**Test.** Spark's `InputsTest.aMergeFromACopyConflictsOnlyOnItsOwnKeys`, `aSavedOverwriteFromACopyMayBeRepeated` and `aCachedTableIsChangedAsItIsNow`.
