# A lake in a folder went on in an empty mount point

**Open.** Only for a mount point that the machine is not set up to have, and a user who has never seen the lake on it, as in a fresh container. `test_a_new_handle_begins_no_lake_in_an_empty_mount_point` is expected to fail.

**Showed.** With the volume unmounted, commits were acknowledged and then vanished, a reader gave an old version, and a later vacuum deleted committed files.

**Cause.** Each request found the root by its path, took a missing root for a missing key, and made it again.

**Fix.** A handle remembers the root's inode, the folders `lake/` and `tables/`, and the inode and birth time of a new empty file, `lake/.anchor`. It checks them before and after each request (`folder/anchor.rs`). A new handle refuses a place behind a link that leads nowhere, or under a mount point that is not mounted: one of `/etc/fstab`, of a systemd unit, or the one on which this user last saw a lake at that path (`folder/volumes.rs`). An automount is mounted by the look itself. The note also bars [an old copy under the mount point](copy-under-a-volume.md). A handle that is forked or unpickled from one that had a table refuses any empty place. Any other empty place cannot be told from a new lake; a handle that begins a lake there fails once the volume is back.

**Test.** `crates/bucket/tests/volumes.rs`, `python/tests/test_mounts.py` with real mounts, and `test_a_writer_waits_for_its_volume`.

**Cost.** About twenty more system calls for each request, and one empty file. After a lake is replaced, or mounted from another device, its handles must be opened again. A link in the user's state folder for each lake that is not on the root volume or [a temporary one](private-tmp-taken-for-a-volume.md), which must be removed by hand to begin a lake at that very path without the volume.

**Tried.** Holding the root open would have been simpler, but would keep the volume from being unmounted, and would not notice that it was emptied.

**No fix is possible** for the rest. All that the lake wrote is away with its volume, so a process with no note sees just what it sees in a new folder, where a lake must begin. Nor can the note be of the lake, and not of its mount point: the expected failure moves a folder away and makes another, as does someone who puts a project aside and starts again.
