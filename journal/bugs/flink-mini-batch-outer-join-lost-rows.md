# A Flink outer join with mini-batches lost rows

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** With `s LEFT JOIN r ON s.id = r.id AND r.kg > s.kg`, an update that ended a match left no row, where one with nulls was due.

**Cause.** Flink's mini-batch join takes an update's new row to match whatever its old row did.

**Fix.** An outer join takes its rows one by one. Its state is the same.

**Test.** `PlansTest.outerJoinsPadRowsThatStopMatchingInMiniBatches`.

**Cost.** Mini-batches fold no rows in the outer joins of a job that uses a lake.
