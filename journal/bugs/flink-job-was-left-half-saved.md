# A Flink job that read its own table was left half saved

**Found by** an independent test of the connectors' fixes, run by a model.

**Showed.** With checkpoints, a job's other tables got their rows, and the table that it read then had a conflict. A batch job with two sinks for that table conflicted with its own first commit. A stop with `--drain` saved a part of the query's rows.

**Cause.** Such a sink holds its rows until its input ends, and may then be refused, but the job's other sinks commit on their own. Draining ends the input early.

**Fix.** Both jobs are refused before any row is saved. To hold back the other sinks would not do, since one that finishes first keeps no state. Two sinks for one table are found as the job is sent, since batch mode may start a sink only after another has saved. A drained sink saves nothing, like one that makes a table.

**Test.** Flink's `WholeJobsTest`.

**Cost.** Such statement sets ran before, unchecked. They must be split, or name the version that they read.
