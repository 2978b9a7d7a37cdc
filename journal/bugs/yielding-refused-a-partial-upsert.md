# Yielding in one table had a partial upsert of another refused

**Found by** an independent test of changes of rows, run by a model.

**Showed.** A transaction got `ConflictError` for a table that it had never read, if it heard another table's refusal first.

**Cause.** Once it yielded, it answered only the refusals of the tables in which it did. So it also gave up on an overwrite that met a compaction, on `since` beside a large append, and on a feature that lost a race.

**Fix.** Its passes copy the kept values again, under the lock if need be, and it answers the other refusals as any commit does.

**Test.** `test_a_partial_upsert_is_not_refused_because_it_yields_elsewhere`, and the two after it.
