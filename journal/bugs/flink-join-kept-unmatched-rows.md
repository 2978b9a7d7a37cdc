# A Flink join kept rows that had stopped matching

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** With `ON s.id = caps.id AND kg < cap`, or the like in `NOT EXISTS`, the sink kept a row whose `kg` was updated past its cap.

**Cause.** Flink's planner gives a join on the key no `UPDATE_BEFORE`. A new row that fails the rest of the condition then retracts nothing. That was hidden while the source gave updates as deletes and inserts.

**Fix.** A lake's sink has the steps ahead of such a join give old rows, or the source if no step decides that. For other sinks, a SQL source gives deletes and inserts again. To do that everywhere would have wiped unlisted columns, and missed upserts. Upserts ahead of other sinks have [their own fix](flink-other-sinks-lost-retractions.md).

**Test.** `PlansTest.rowsThatStopMatchingLeaveJoins` and `rowsThatStopMatchingLeaveJoinsAheadOfOtherSinks`.

**Cost.** The search for old rows, and two more private fields of Flink's. An older savepoint that was taken amid a split of such a source is refused.
