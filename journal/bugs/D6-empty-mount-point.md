# A lake in a folder went on in an empty mount point

**Open.** In part: a new process in an empty mount point that `/etc/fstab` does not list begins a new lake. `test_a_new_handle_begins_no_lake_in_an_empty_mount_point` is expected to fail.

**Showed.** With the volume unmounted, commits were acknowledged and then vanished, a reader gave an old version, and a later vacuum deleted committed files.

**Cause.** Each request found the root by its path, took a missing root for a missing key, and made it again.

**Fix.** A handle remembers the root's inode, the folders `lake/` and `tables/`, and the inode and birth time of a new empty file, `lake/.anchor`. It checks them before and after each request (`folder/anchor.rs`). A new handle refuses a place behind a link that leads nowhere, or under a mount point of `/etc/fstab` that is not mounted. So does one that is forked or unpickled from a handle that had a table. Any other empty place cannot be told from a new lake; a handle that begins a lake there fails once the volume is back.

**Test.** `crates/bucket/tests/volumes.rs`, and `test_a_writer_waits_for_its_volume`.

**Cost.** About twenty more system calls for each request, and one empty file. After a lake is replaced, or mounted from another device, its handles must be opened again.

**Tried.** Holding the root open would have been simpler, but would keep the volume from being unmounted, and would not notice that it was emptied.
