# Flink passed over hints that it did not know

**Found by** a reading of the connector by a model.

**Showed.** `OPTIONS('version' = '0')` read the latest version.

**Cause.** Flink merges hints into a table's options, and only those that began with `scan.` or `sink.` were checked.

**Fix.** `StoredTable` remembers the table's own options, and refuses any other that the source or sink would not look at.

**Test.** `SqlTest.whatWouldHaveNoEffectIsRefusedByName`.
