# Revoked grants held in any copy of a lake that had no marker

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A lake that had once been a backup, or that 0.1.0 had started, was copied back to its address. A revoked user was served there.

**Cause.** With no marker the site was the address and 0, in every copy.

**Fix.** A lake that began as a backup goes by the date of its first round. Any other gets a marker with its first grant or confirmation. With neither, no grant holds.

**Test.** `a_lake_with_no_marker_gets_one_by_which_its_copies_are_told`, `test_a_backup_that_takes_its_lakes_address_serves_no_user`.

**Cost.** The grants of such a lake are suspended once, on the upgrade from 0.4.0. Nothing tells it from its copies.

**Tried.** A marker for a former backup too would have changed the date by which that lake's own backups know it.
