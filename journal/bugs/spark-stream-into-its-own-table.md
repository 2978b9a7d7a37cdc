# A Spark stream that wrote the table which it followed undid others' writes

**Found by** an independent test of the connectors, run by a model.

**Showed.** A stream added a derived column to a table's new rows, and upserted them. A delete or an update that landed during a batch was undone.

**Cause.** A stream's batch did not count as a read, so its upserts were blind.

**Fix.** A sink that would upsert or overwrite a table which its query follows is refused, as in Flink. A check against the batch's end was weighed. It misses a commit within the batch that `skipChangeCommits` skips, and a batch that it refuses would be refused at every restart.
For `foreachBatch`, the current batch counts as [a read that has reached the driver](../spark-driver-reads.md), at its end. The program can give that up, so no stream is stuck. A commit that it has asked to skip is not checked.

**Test.** `StreamsTest.aStreamIntoItsOwnTableUndoesNoWrite`.
