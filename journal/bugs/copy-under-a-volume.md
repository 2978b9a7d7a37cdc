# An old copy of a lake stood in for the volume that had hidden it

**Showed.** A lake was copied to a new volume, which was then mounted over the old folder. With that volume away, a new process read the old copy as the latest, and its commits vanished once the volume was back.

**Cause.** The copy is a whole lake, and everything that would show it to be old is away with the volume.

**Cannot be fixed here.** It looks just like a backup that was restored on purpose. [The manual](../../docs/buckets.md#folders) says to leave no copy under a mount point.

**Tried.** 0.1.0 kept a note for each user of the volume on which a lake was last seen. It protected only a user who had seen the lake there, and [refused sound lakes](private-tmp-taken-for-a-volume.md). It went with [the other guesses about volumes](D6-empty-mount-point.md).

**Test.** A handle that is already open refuses the copy: `a_handle_that_has_seen_a_lake_takes_nothing_else_for_it`.
