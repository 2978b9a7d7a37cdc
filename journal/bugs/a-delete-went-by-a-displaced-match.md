# A delete took a new row whose match had just been displaced

**Found by** an independent test of redone statements, run by a model.

**Showed.** During `DELETE FROM lines WHERE id IN (SELECT id FROM orders ORDER BY id DESC LIMIT 1)`, a newer order was appended, and then a line of the older one. That line was deleted, though it never matched.

**Cause.** A delete [starts again for a changed source](a-pass-went-by-an-old-source.md) if new rows can take rows out of that source. Windows and limits were missing from the steps that can.

**Fix.** `may_lose_rows` in `crates/sql/src/redo.rs` names them.

**Test.** `test_a_source_that_ranks_its_rows_spares_a_row_whose_match_was_displaced`.

**Cost.** Such a delete can run three times, and is refused if its source and its own rows both keep changing.
