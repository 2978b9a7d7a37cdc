# A Flink deduplication's old rows reached steps that take only inserts

**Found by** an independent test of the Flink fixes, run by a model.

**Showed.** A `MIN` or `COUNT(DISTINCT)` behind a `ROW_NUMBER() = 1` failed with "This function not require retract method". A sink of files wrote each displaced row a second time.

**Cause.** The [first fix of displaced rows](flink-first-row-was-planned-as-inserts.md) had that rank retract for one sink, and every step that shared it got the retractions.

**Fix.** That part of the fix is undone, and was never released. Nor are the old rows that a join asks of such a rank dropped on the way to another sink, which may need them.

**Test.** `FirstRowsTest`: `aggregatesShareThemWithTables`, `otherSinksGetTheirMinimum` and `sinksOfInsertsGetNoRowTwice`. Also `OtherSinksTest.sinksKeepTheOldFirstRowsThatJoinsAskFor`.
