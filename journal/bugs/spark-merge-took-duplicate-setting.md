# A session's `onDuplicateKey` changed what a merge did

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** With `replace`, a merge that had no `WHEN MATCHED` replaced a row. With `keep`, it doubled a key.

**Cause.** Spark plans such a merge as an append.

**Fix.** The extension tells the two apart, and a merge always checks its keys.

**Test.** Spark's `InputsTest.aMergeThatOnlyInsertsNeitherReplacesNorDoublesARow`.
