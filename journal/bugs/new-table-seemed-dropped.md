# `changes(0)` said that a new table was dropped

**Found by** an independent test of moving in, run by a model.

**Showed.** `create_table(...).changes(0)` raised `NotFoundError` for about a second.

**Cause.** A cached head from before the table existed passed for one that had reached version 0.

**Fix.** A cached head is used only if its table exists.

**Test.** `test_a_new_table_has_no_changes`.
