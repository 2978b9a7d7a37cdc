# A new lake in `/tmp` was refused after a sandbox had used the same path

**Showed.** A process with a temporary folder of its own, as a sandbox or a service may have, made a lake there. Outside, the same user was then refused that path: "this lake lay on a volume which is not mounted".
And wherever `/tmp` is a mount, each temporary lake left a note in the user's state folder for good.

**Cause.** [The note of a lake's volume](D6-empty-mount-point.md) was made for every mount point but the root.

**Fix.** A note of a volume alone refuses nothing any more. The user says when to start a lake.

**Test.** `test_a_lake_can_be_deleted_and_begun_again`.

**Cost.** [An old copy under a mount point](copy-under-a-volume.md) needs a note that also knows its lake.
