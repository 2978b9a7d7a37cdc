# A delete of orphans took a row whose parent had just come

**Found by** a model's review of redone statements.

**Showed.** An order was appended, and then its line, during `DELETE FROM lines WHERE id NOT IN (SELECT id FROM orders)`. The line was deleted. And a delete left a matching row whose writer had read a later version of the source, even a compaction.

**Cause.** A pass runs on new rows with the old source. If a missed transaction named a later version of the source, the statement was saved as a transaction would be.

**Fix.** In both cases the statement starts again (`draft/redo/sources.rs`), unless the source's commits changed no rows. On its last start it is refused if a pass would delete a row by an old source.

**Test.** `test_a_row_that_came_after_its_parent_is_no_orphan`, and the two after it.

**Cost.** If both tables are busy, a statement can run three times, and a delete can then be refused. A pass that changes rows reads the heads of its sources.

**Open.** On the third start, updates and inserts still go by the old source, and a statement that misses a transaction over both tables is still judged as a transaction: `test_writers_of_both_tables_at_every_start_leave_no_row_that_matches`. Refusing these would stop every statement between two tables that streams feed. A full fix must run a pass with the newer source.
