# An empty list removed what was sought in it

**Found by** an independent test of queries, run by a model.

**Showed.** `SELECT max(id) IN ($ids)` gave a row for each row of the table.

**Cause.** The whole test was replaced by false, and the aggregate with it.

**Fix.** The left side stays, in a condition that is always false.

**Test.** `test_an_empty_list_keeps_what_is_sought_in_it`.

**Cost.** None.
