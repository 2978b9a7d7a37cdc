# A folder was set aside with no room for its copy

**Found by** an independent test of our store, run by a model.

**Showed.** A node with a bad sector set its data aside, and the fresh copy did not fit.

**Cause.** The check counted the reserve as room, though copies stop at it.

**Fix.** It subtracts the reserve.

**Test.** `the_reserve_is_no_room_for_a_copy` in `testing/store/tests/cluster/disks.rs`.
