# A transaction through a table that was just opened had a conflict with no race

**Found by** an independent test of random sequences of operations, run by a model.

**Showed.** After another process had changed the columns, a transaction was refused though its table was opened later (seed 864517).

**Cause.** Opening a table by the lake's list of names left the process's old definition in place, and a transaction's first write went by that.

**Fix.** Such a table's first transaction reads the definition before it writes.

**Test.** `a_table_that_is_opened_again_has_no_conflict_with_earlier_changes`.

**Cost.** One more read in that transaction.
