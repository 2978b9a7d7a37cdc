# A Spark statement claimed none of the keys that it could not list

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A merge from a random source, or from JDBC, deleted the keys 6 and 7, of which 7 was absent. An upsert of 7 with an earlier `since` was then saved.

**Cause.** Such a statement was checked against earlier commits by all that it had scanned, but left nothing for later ones to be checked against.

**Fix.** It claims the range that it scanned, as the lake's own SQL does when there are too many keys. A large source that can be run again is listed up to 16,777,216 rows, so that large merges of different keys do not meet.

**Test.** Spark's `IsolationTest.aStatementThatCommitsFirstClaimsKeysThatItCannotList` and `aLargeSourceClaimsItsKeysAndNoOthers`.

**Cost.** Such a statement refuses every racing write in its range that has read the table. A source of over 1,048,576 rows is run twice more, and each row takes eight bytes in the driver.
