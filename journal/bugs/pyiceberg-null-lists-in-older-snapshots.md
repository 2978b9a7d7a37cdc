# PyIceberg read a null list of structs as empty in an older snapshot

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** `scan(snapshot_id=1)` gave `[]` for a null whose row had been deleted since. So did an incremental read.

**Cause.** Only the version that was loaded was searched for such nulls.

**Fix.** Each snapshot in the history is searched too, a version by its own columns and an append with its dead rows. One that has a null, or has not been searched, is given a list that cannot be read.

**Test.** `test_an_older_snapshot_with_a_null_list_of_structs_cannot_be_read` and `test_nor_can_an_append_of_one_that_was_deleted_since`.

**Cost.** Only tables that have had a list or map of structs pay. A server searches each snapshot once, up to 256 in a load, and reads each file once.
