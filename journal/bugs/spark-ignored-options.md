# Spark's options were ignored, so an overwrite took the whole table

**Found by** an independent test of engines, run by a model.

**Showed.** `replaceWhere` and `partitionOverwriteMode` did nothing, nor did `writer` on a write that created its table.

**Cause.** Unknown options were passed over.

**Fix.** `partitionOverwriteMode` is honoured. Each use lists its options and refuses the rest.

**Test.** Spark's `UsageTest`.

**Cost.** Jobs must drop unknown options.
