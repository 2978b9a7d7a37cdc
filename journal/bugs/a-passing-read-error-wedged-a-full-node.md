# A passing read error on a full disk wedged a store node

**Found by** an independent test of the store, run by a model.

**Showed.** Reads failed for a second on two nodes with full disks. Deletes then got 500 until a restart.

**Cause.** Only a copy ended the state of damage, and a full disk takes none. A follower that has asked for a copy takes no entries, so the shard had no majority.

**Fix.** A replica asks for a copy only while it has room for one. If its disk only refused a read, it reads all its files again, at first after 3 s, and is well once that succeeds.
A node that such an error stops sets its folder aside only if the fault lasts 5 s, and there is room for a copy. Otherwise it tries again.

**Test.** `passing_read_errors_on_full_disks_cost_no_replica_and_stop_no_delete` and `an_unreadable_folder_with_no_room_for_a_copy_waits_for_the_fault_to_pass`.

**Cost.** An unreadable replica is read up to its fault every 30 s. A folder with a lasting bad sector and no room for a copy must be emptied by hand.
