# An overtaken merge failed on a value that could not be a key

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** A merge whose source had `'n/a'` for a UUID, or -1 for an unsigned key, failed if another key was written meanwhile.

**Cause.** Spark shows such a column as a wider type, and every value of that type was claimed.

**Fix.** `KeyValues` leaves out the values that the column cannot hold. No writer can add those.

**Test.** Spark's `IsolationTest.aValueThatCannotBeAKeyIsNotClaimed`.

**Cost.** Each listed value is tested once.
