# The streams of Spark and Flink skipped appends after a return to a backup

**Found by** an independent test of the connectors, run by a model.

**Showed.** A stream had read version 3, and the backup ended at version 1. Three new appends made versions 2 to 4 there, and the stream gave only the last. From reading, Spark's sink also went on in silence if the backup had no batch of its query.

**Cause.** A place was a table's id and a version's number.

**Fix.** It also has the time of that version's commit, and the core refuses it if another commit has that version. Spark checks before it stores a batch's end, so a refusal leaves the checkpoint fit for the right lake. A checkpoint of an earlier release has no time: it opens, and gets one with its next batch.
Spark's sink is refused past its first batch if its table has no batch of its writer, unless it has `replayAs`. So one that already has `replayAs` is not protected.

**Cost.** Spark reads the log's head twice more for each batch, and Flink once. It was not timed. A query whose sink is pointed at a new table now needs `replayAs`.

**Test.** `StreamsTest.noAppendIsSkippedAfterGoingBackToTheBackup` and `aSinkWhoseTableHasNoneOfItsBatchesIsRefused`, and Flink's `ResumingTest.sourcesSkipNoAppendAfterGoingBackToBackups`.
