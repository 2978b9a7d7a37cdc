# An old copy of a lake stood in for the volume that had hidden it

**Showed.** A lake was copied to a new volume, which was then mounted over the old folder. With that volume away, a new process read the old copy as the latest, and its commits vanished once the volume was back. It also erased [the note of the volume](D6-empty-mount-point.md).

**Cause.** The note was heeded only where there was no sign of a lake.

**Fix.** A handle heeds it also when it first finds a lake (`crates/bucket/src/folder/volumes.rs`). The note now has the inode of the lake's root, so a folder that a sandbox had mounted at its own path is still the same lake outside.
Nor is a mount point waited for if something is mounted between it and the lake.

**Test.** `test_a_copy_that_was_left_under_a_volume_does_not_stand_in_for_it`, `test_a_folder_that_a_sandbox_mounts_at_its_own_path_is_the_same_lake_outside`.

**Cost.** Whoever moves a lake off its volume and keeps its path must remove the note, which the error names. A user who has never seen the lake on its volume still gets the old copy, whatever `/etc/fstab` says.
