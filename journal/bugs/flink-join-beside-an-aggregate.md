# Flink refused a join whose source also fed an aggregate

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A statement set with a join by an inequality and a sum of the same table was refused. The hint that the error advised could not restore the job's savepoint.

**Cause.** The join needs the source's old rows, which the step ahead of the aggregate takes for deletes. That was always refused.

**Fix.** It is refused only if that step's sink would apply such a delete at once. Behind an aggregate, a delete waits for the checkpoint, and the new row comes first.

**Test.** `PlansTest.joinsShareTheirSourceWithAggregates`.

**Cost.** The source searches for old rows.
