# One table's fence dated every table, and ended every token

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** A writer with keys for one table vacuumed it with both of its clocks a year ahead. A relay that then read the table dated another table's next commit a year ahead, and a catalog refused every token as expired.

**Cause.** A fence that was ahead became the time of the whole process ([H8](H8-fence-ahead.md)). Two more values crossed tables in the same way: the newest date that a process had seen, and the last stamp that it had given a checkpoint.

**Fix.** A table's fence and its checkpoints' stamps are kept for that log alone. Servers pass over dates in the future. A user of the catalog cannot bring such a table into a verdict.

**Test.** `test_one_tables_future_moves_nothing_else_in_a_server`. `a_fence_that_was_chosen_while_every_clock_was_ahead_shuts_no_table` had a process date an unfenced table a month ahead, and now asserts that it does not.

**Cost.** Engines cannot write a table whose fence is ahead. A program that has written one is refused other tables, as after any date that far ahead. A user's drop, rename or transaction reads each table's head once more.

**Tried.** Only making servers deaf to fences was less work. But then any job that read the table and wrote another would have dated that one a year ahead for good.

**Left.** An administrator who drops or renames such a table still moves the lake's time to its date.
