# Spark's sink skipped the batches that a restore had undone, if those were all

**Found by** an independent test of the fixes to the connectors, run by a model.

**Showed.** A table was restored to before its stream's first batch, and its jobs were resumed to do their work again. The stream started from its latest checkpoint, saved only its next batch, and reported nothing. If the restore kept one batch, it was refused.

**Cause.** The check for a table with none of the query's batches let any writer pass that had claimed its name, and a resume keeps the claim.

**Fix.** Past its first batch, a query needs a batch in its table, or else `replayAs`.

**Cost.** A stream also needs `replayAs` or a new checkpoint after `reset_writer`.

**Test.** `StreamsTest.aSinkThatWasTakenBackToItsStartSkipsNoBatch`.
