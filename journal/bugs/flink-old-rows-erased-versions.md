# A temporal join in Flink lost rows beside another join

**Found by** an independent test of the fix of joins behind aggregates, run by a model.

**Showed.** One of three rows was saved, if a versioned view also fed a join with an inequality.

**Cause.** That fix had the shared deduplication give old rows, each of which erased a version.

**Fix.** A deduplication by event time is left alone. So a join behind one can again keep a row that stops matching.

**Test.** `PlansTest.temporalJoinsKeepTheVersionsOfViewsThatTheyShare`.

**Cost.** That older bug is open again.
