# A guard failed a Flink count for a row that its filter would have dropped

**Found by** an independent test of the Flink fixes, run by a model.

**Showed.** `COUNT(*)` of a `ROW_NUMBER() = 1` with `WHERE kg > 15` failed when one row below 15 displaced another.

**Cause.** The guard against [displaced rows](flink-first-row-was-planned-as-inserts.md) sat on the rank, ahead of the filter.

**Fix.** The guard is removed, and was never released.

**Test.** `FirstRowsTest.rowsThatFiltersDropMayBeDisplaced`.
