# A drop that met a commit failed a Connect task at once

**Found by** an independent test of the connectors, run by a model.

**Showed.** A busy table was dropped and brought back within a second. The task failed, though the manual has it wait 30 seconds.

**Cause.** Only the look-up of the name waited. The reads and the commit that follow it did not.

**Fix.** The task waits wherever it finds the table gone, and the wait ends with its next commit.

**Test.** `dropsThatMeetCommitsAreWaitedOut`.

**Cost.** None.
