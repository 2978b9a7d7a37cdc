# Spark misjudged which sources can be run again

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A merge took its keys from a queue through `mapInArrow`, and missed a racing write of one. A merge from `textFile` was refused for a key that it never looked for. A guarded `raise_error` failed a sound merge.

**Cause.** A source was judged only by its leaves, among which Hadoop's files were unknown. Only a bad value made the listing of keys give way to a range.

**Fix.** A frame's step that runs the program's code makes its statement claim a range, and so does `raise_error`. Hadoop's files are listed. An RDD's functions are still trusted: PySpark makes a frame from a plain list with such functions too, so distrusting them would make ordinary merges of different keys conflict.

**Test.** Spark's `IsolationTest.aMergeFromAnySourceConflictsOnlyOnItsKeys` and `anErrorThatTheJoinNeverRaisedFailsNoStatement`. `CheckpointsTest` has the RDD.

**Cost.** A merge from a mapped frame conflicts with every racing change of the rows that it scanned, unless the frame is checkpointed.

Since then, [such a source is checkpointed](../spark-runs-once.md), and its statement conflicts only on its keys.
