# Spark brought back a deleted row that only its second look had seen

**Found by** an independent test of the fixes to the connectors, run by a model.

**Showed.** A job counted an empty table. Another writer added a row, the job collected it, and the other deleted it. The job's overwrite or upsert of that row was saved. Without the first count it was refused.

**Cause.** An earlier read of a range stood for all later ones, and others' commits were judged only by the rows before and after them all. Those were the same. Joining old gaps had the same fault.

**Fix.** A later read still adds no entry, but it ends the current gap. A gap that was joined out of several counts if any row of the table has changed in it.

**Cost.** A write compares one gap for each version that the session has looked at since its last write. The limit went from 16 gaps to 128. A session that polls a busy table more often than that must call `forget_reads()` before it overwrites there. It was not timed.

**Test.** `DriverReadsTest.aRowThatOnlyALaterLookHasSeenStaysDeleted`.
