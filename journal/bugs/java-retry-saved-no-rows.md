# In Java, a retry with the same reader saved no rows

**Found by** an independent test of the Java library, run by a model.

**Showed.** A second `upsert(Rows.of(reader))` after a conflict succeeded with no rows.

**Cause.** Each `Rows` knew whether it had been used, but a retry makes a new one.

**Fix.** The reader itself is remembered, weakly. A scan's reader that was read to its end is refused too.

**Test.** `SourcesTest.retriesWithTheSameReaderAreRefused` and `scansThatWereReadToTheirEndAreRefused`.
