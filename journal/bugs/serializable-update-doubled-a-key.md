# Two serializable transactions doubled a key

**Found by** an independent test of the core, run by a model.

**Showed.** One changed a key to 7, or merged it in. The other found no 7 and appended it. Both were saved.

**Cause.** A key that was found absent was only claimed, and an append claims none.

**Fix.** Such keys count as read.

**Test.** `test_a_key_that_it_found_absent_has_been_read`.

**Cost.** A serializable update of keys conflicts with writes within the bounds of its new keys.
