# Bad sectors on one node made its keys unreadable through all nodes

**Found by** an independent test of the servers, run by a model.

**Showed.** Reads of one node's files gave EIO. The keys that it led got 503 until the next scrub, while it logged nothing and called itself healthy. A node whose `map.json` gave EIO did not start.

**Cause.** A read counted only wrong bytes as damage.

**Fix.** Any failure of a read counts, a panic of the engine too, unless the process lacks descriptors or memory. The replica hands over and is copied afresh. An only copy logs a disk's error and is tried again. An unreadable map is learned again, and a folder that does not open is searched for any error of the disk, and not only for EIO.

**Test.** `bad_sectors_on_the_leader_leave_every_object_readable`, `a_map_on_a_bad_sector_is_learned_again`.

**Cost.** One passing error of a disk costs a copy of the shard.
