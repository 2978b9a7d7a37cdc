# A new lake in `/tmp` was refused after a sandbox had used the same path

**Showed.** A process with a temporary folder of its own, as a sandbox or a service may have, made a lake there. Outside, the same user was then refused that path: "this lake lay on a volume which is not mounted".
And wherever `/tmp` is a mount, each temporary lake left a note in the user's state folder for good.

**Cause.** [The note of a lake's volume](D6-empty-mount-point.md) was made for every mount point but the root.

**Fix.** None is made for `/tmp`, `/var/tmp` and `/dev/shm` themselves. A volume mounted below them still gets one.

**Test.** `test_a_private_folder_for_temporary_files_is_no_volume_to_wait_for`.

**Cost.** A disk that is mounted at one of those three is waited for only if `/etc/fstab` or a mount unit names it.
