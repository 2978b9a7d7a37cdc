# An upsert from a checkpoint brought back a dropped column

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** A column was dropped and added again. A `replace` from an earlier checkpoint stored the old values in it.

**Cause.** Only overwrites and changes of rows compared a copy's columns with the table's.

**Fix.** An upsert compares them too, unless it repeats a saved batch.

**Test.** Spark's `InputsTest.aCopyBringsBackNoDroppedColumn`.

**Cost.** An upsert from an older copy looks up its writer's sequence, if it names a writer.
