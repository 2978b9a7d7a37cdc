# A `TRY_CAST` within an expression let Flink save a null for a large number

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** `TRY_CAST(u AS DECIMAL(5, 2)) * n` was too large for its column, and was saved as null.

**Cause.** A `TRY_CAST` anywhere in a field exempted all that field's casts from the check, the planner's own included.

**Fix.** A field is exempt only if each of its outermost casts to the column's type is a `TRY_CAST`.

**Test.** `DecimalsTest.numbersThatAreTooLargeAreRefused`.

**Cost.** In a row or an array that also needs a plain cast, a `TRY_CAST` that overflows fails the job.
