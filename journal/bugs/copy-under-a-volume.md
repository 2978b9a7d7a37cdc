# An old copy of a lake stood in for the volume that had hidden it

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** A lake was copied to a new volume, which was then mounted over the old folder. With that volume away, a new process read the old copy as the latest, and its commits vanished once the volume was back.

**Cause.** The copy is a whole lake, and everything that would show it to be old is away with the volume.

**Fix.** Each user keeps a note of the lake's volume, tables and newest segment, and [refuses such a copy](../../spec/buckets.md#folders). Nothing can protect a user who has never seen the lake on its volume.
Two simpler notes failed. That of 0.1.0 knew only the volume, and [refused other lakes](private-tmp-taken-for-a-volume.md). One that knew only the lake refused a backup that was restored on purpose.

**Test.** `test_only_an_old_copy_on_another_volume_is_refused`, with real mounts.

**Cost.** One small write without a sync for each commit in a folder. A note for each path stays in the user's state folder. A lake that has left its volume for good is refused until its note is removed.
