# Spark's `replace` ignored what the write had read

**Found by** an independent test of engines, run by a model.

**Showed.** An upsert from its own table overwrote a racing write.

**Cause.** It was committed with no version.

**Fix.** It is committed with `since`. On a serializable table, any change of rows refuses it.

**Test.** Spark's `InputsTest`.

**Cost.** Such writes can conflict.
