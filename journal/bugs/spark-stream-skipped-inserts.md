# Spark's stream skipped inserts that had read their table

**Found by** an independent test of engines, run by a model.

**Showed.** With `skipChangeCommits`, the rows of a merge that only inserted never arrived. Without it, the stream stopped.

**Cause.** A commit that claimed keys counted as a change of rows.

**Fix.** The core counts a commit as an append if it takes no row away, whatever made it.

**Test.** Spark's `StreamsTest.aCommitThatTakesNoRowAwayIsAnAppend`.
