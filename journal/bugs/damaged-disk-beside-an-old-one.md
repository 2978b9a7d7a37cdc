# A damaged disk beside an old one lost saved writes, where the shard used to stop

**Showed.** Nodes 1 and 2 alone saved a key. Node 2 came back from an old disk, and node 1 found its folder damaged. It set the folder aside, and the store called the key absent.

**Cause.** The fix of [H1](H1-one-damaged-disk.md) went only by what the others knew to be committed, and they had never known or had forgotten.

**Fix.** The node first reads what it can of its own folder: each log's commit index, and the last entry that each keyspace has applied (`replica/remains.rs`). It keeps the folder, and stays down, unless the others have those entries.
The commit index is now also saved twice a second, since an idle shard never saved that of its last write.

**Test.** `a_folder_is_kept_while_its_log_shows_that_the_others_have_forgotten`, and the same for `its_objects`. `a_folder_is_kept_for_a_last_write_that_was_never_flushed` needs the commit index of an idle shard.

**Cost.** Up to two more syncs a second on a node that takes writes. With two bad disks, which is more than is promised, what the folder cannot show can still be lost: the last half second if its objects are damaged,
what was not yet flushed if its log is, and anything if both are. The folder is then in `damaged/`.

**Tried.** On paper, going by the log's last entry. A leader may hold one that nobody else ever got, so after a loss of power under load the store would stop for good, as in H1.
