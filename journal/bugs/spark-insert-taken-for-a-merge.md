# An insert that joined its own view was taken for a merge

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** `INSERT INTO v SELECT .. JOIN v` was refused for a duplicate key, though `onDuplicateKey` was `replace`.

**Cause.** A merge was known by a join with its target's columns, and each use of a view has the same ones.

**Fix.** The join must be with the bare relation, which only Spark's rewrite of a merge makes.

**Test.** Spark's `InputsTest.anInsertThatJoinsItsOwnViewIsNoMerge`.

**Cost.** None.
