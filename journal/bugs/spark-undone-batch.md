# Spark took a batch that a restore had undone for saved

**Found by** an independent test of engines, run by a model.

**Showed.** A table and a checkpoint were both rolled back by one batch. The stream ran, and never wrote that batch again.

**Cause.** A restore leaves a writer's sequence alone, so the batch passed for a repeat.

**Fix.** A repeat is refused if the table stands restored to a version before the batch. So it is for `writer` and `sequence`. Only retained restores are known.

**Test.** Spark's `StreamsTest.aBatchThatARestoreHasUndoneDoesNotPassForSaved`.

**Cost.** A repeat reads the log's head.
