# One table's damaged history held up the repair of another

**Found by** an independent test of repair, run by a model.

**Showed.** One table had lost an old checkpoint, and another its last segment. `repair` failed on the first, and left the second unreadable.

**Cause.** The search for missing files ended the whole repair at any damage.

**Fix.** Damage to a table whose log was not shortened is reported as unrepaired. The other tables are repaired, and the command exits with 1.

**Test.** `test_a_lost_old_checkpoint_does_not_hold_up_the_repair_of_another_table`.
