# Flink's check of decimals took the wrong casts

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** A `TRY_CAST` round another cast, `COALESCE(CAST(...))` and `WHERE CAST(...) IS NOT NULL` were refused. A `TRY_CAST` of one column let another overflow to null.

**Cause.** Every cast to a column's type was checked, or none of an operator's if a pattern found a `TRY_CAST` in its description.

**Fix.** `CastSite` judges each cast: it is checked if its result goes into a field that is not selected with `TRY_CAST`.

**Test.** `DecimalsTest.queriesMayHandleTheirOwnOverflows` and `tryCastsCoverOnlyTheirOwnColumns`.

**Cost.** It depends more closely on the form of Flink's generated code.
