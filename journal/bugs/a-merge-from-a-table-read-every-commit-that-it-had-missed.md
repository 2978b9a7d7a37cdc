# A merge from a table read every commit that it had missed

**Found by** [an independent test of writes' sources](../reviews/what-a-write-has-read.md), run by a model.

**Showed.** After 1,200 appends outside its keys, a merge from a table made 2,250 requests, where 0.4.0 made 251.

**Cause.** Such a write minds the conditions of the commits that it has missed. Write sets keep no conditions, and a delete that matched no row is in none. So it never used them, even if it had missed only appends.

**Fix.** A stretch says after which version none of its commits has conditions. For those commits the write sets tell all, so the log is read only in a stretch that has a later one. An older release drops that key when it writes a checkpoint, and the log is then read as before.

**Test.** `a_write_that_minds_conditions_reads_the_log_only_where_a_commit_has_some`, which also has a delete of no row refuse the write from behind 1,200 appends.

**Cost.** A root has about 15 more bytes. A write that has missed a delete or an update by a condition still reads the log for that stretch, which is up to 2,048 segments.
