# A temporal join in Flink lost rows beside another join

**Found by** an independent test of the fix of joins behind aggregates, run by a model.

**Showed.** One of three rows was saved, if a versioned view also fed a join with an inequality.

**Cause.** That fix had the shared deduplication give old rows, each of which erased a version.

**Fix.** Such an old row [has the time of its new one](flink-join-behind-a-versioned-view.md).

**Test.** `PlansTest.temporalJoinsKeepTheVersionsOfViewsThatTheyShare`.

**Cost.** See that file.
