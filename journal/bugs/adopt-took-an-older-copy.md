# `adopt` takes a table back to an older copy of its Delta source

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A table had caught up with its source. Adopting an older copy of that source, in another folder, took the newer rows away with no warning. The table's history still had them.

**Cause.** A copy has its original's id, and the table did not record which version it adopted.

**Fix.** The property `adopted-metadata`, which already orders Iceberg's metadata files, now notes the Delta version too, and an earlier one is refused.

**Cost.** A catch-up with a later Delta version makes a version here even if no row has changed. So does the first one after an upgrade.

That left a copy that had been written to. Now another address is refused, since [what cannot be proved needs the user's word](../no-proof-no-trust.md).

**Test.** `test_an_older_copy_of_a_delta_table_does_not_take_a_table_backwards`.
