# A resumed `REPLACE TABLE` lost rows

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** The job was refused at its savepoint, and the advised `sink.replay-from` replaced the table with 140 of 300 rows.

**Cause.** Each plan reserves a new table, so the savepoint's rows were staged for another. The option dropped them, while the source kept its place.

**Fix.** A job that makes a table takes only its own state, whatever the option says. The refusal says what to do.

**Test.** `ReplaceTest.replacementsDoNotResumeFromOtherJobs` and `replacementsResumeFromTheirOwnCheckpoints`.

**Cost.** A stopped replacement starts again from its first row.
