# `skipChangeCommits` missed appends to an adopted table

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** A source was appended to, compacted and adopted again. The stream never gave the new rows.

**Cause.** One adoption stands for many commits of its source, and was skipped whole.

**Fix.** The stream stops at an adoption that both takes rows away and adds files. Nothing tells its new rows from the rewritten ones.

**Test.** Spark's `StreamsTest.anAdoptionThatMayHoldAppendsIsNotSkipped`.

**Cost.** Each skipped commit is read once more.
