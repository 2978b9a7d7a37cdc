# A repair left the name of a released pin

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The lake's log lost the record of an unpin. `repair` and `verify` exited with 0, and the pin was listed and could be read, until a vacuum deleted its files.

**Cause.** `repair` took a pin that its tables had released for one that they held.

**Fix.** If the lake's log was shortened, `repair` finishes the unpin of any pin that a table has released and that none still holds, and says so. If another table still holds it, as when that one has lost the unpin too, `repair` names the pin and the table that has released it, and exits with 1.

**Test.** `test_a_repair_lists_no_pin_that_its_tables_have_released`, and `test_a_repair_tells_of_a_pin_that_only_some_of_its_tables_have_released`.
