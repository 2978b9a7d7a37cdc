# A delete of orphans took a row whose parent had just come

**Found by** an independent test of redone statements, run by a model.

**Showed.** An order was appended, and then its line, during `DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)`. The line was deleted. And a delete left a matching row whose writer had read a later version of the source, even a compaction.

**Cause.** A pass runs on new rows with the old source. If a missed transaction named a later version of the source, the statement was saved as a transaction would be.

**Fix.** A statement starts again in the second case, and in the first if it may change a row for what its source lacks (`draft/redo/sources.rs`). Commits that change no rows do not count. On its third start it is saved as a transaction would be, so it leaves the new rows alone.

**Tried.** Every statement started again for a changed source, and a delete was refused at the third. An independent test, run by a model, found that plain merges between two streamed tables were then refused 10 times in 10, and others took three or four times as long.

**Test.** `test_a_row_that_came_after_its_parent_is_no_orphan`, and those after it.

**Ended** by [one snapshot at a time](../one-snapshot.md), which replaced that fix.
