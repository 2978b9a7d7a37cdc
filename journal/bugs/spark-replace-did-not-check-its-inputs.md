# Spark's replace from a checkpoint undid a racing append

**Found by** an independent test of the connectors, run by a model.

**Showed.** A table was rewritten from its own `localCheckpoint()`, with one more column. An append that landed ahead of any of 13 of the write's first 60 requests was lost. Such a replace also saved rows of a serializable table that had changed.

**Cause.** The copy was checked as the statement was planned, and the table was loaded again as it ran. The write of a replace or of a new table had no inputs.

**Fix.** Every write has `Inputs`. A replace checks them against the very version that it replaces, and its serializable sources are conditions of its commit. A new table looks at those just before it is created.

**Test.** `WaysToWriteTest.aReplaceUndoesNoAppendThatLandsAsItStarts` and `aSerializableSourceThatHasChangedRefusesIt`.
