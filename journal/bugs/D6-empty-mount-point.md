# A lake in a folder went on in an empty mount point

**Showed.** With the volume unmounted, commits were acknowledged and then vanished, a reader gave an old version, and a later vacuum deleted committed files.

**Cause.** Each request found the root by its path, took a missing root for a missing key, and made it again.

**Fix.** A handle remembers the root's inode, the folders `lake/` and `tables/`, and the inode and birth time of a new empty file, `lake/.anchor`. It checks them before and after each request (`folder/anchor.rs`).

A new handle cannot tell an empty mount point from the place for a new lake, so the user says which it is, with `create=True`. Until a handle has seen a lake, every write and every empty log makes it look for one (`objects/presence.rs`). That catches a mistyped prefix too.

**Test.** `crates/bucket/tests/volumes.rs`, `test_starting.py`, `test_mounts.py` with real mounts, and `test_a_writer_waits_for_its_volume`.

**Cost.** About twenty more system calls for each request to a folder. In a bucket, opening a table and appending costs nothing more, since the table's label shows the lake. `create=True` costs one get, and so does a first call that writes before it reads, such as `create_table`. That is up to four gets for a lake that 0.1.0 started, which has no marker.

**Tried.** Holding the root open would keep the volume from being unmounted, and would not notice that it was emptied.
0.1.0 guessed from `/etc/fstab`, systemd's units and a note for each user, which all miss a fresh container.
A get in every `open` is simpler than looking only when in doubt, but adds a round trip to each short-lived writer.
In Rust the error is `NoLake`, because callers take `NotFound` for a missing table: `DROP TABLE IF EXISTS` would succeed on a mistyped prefix.
