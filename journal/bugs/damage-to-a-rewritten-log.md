# A flipped bit in the older part of a store node's log went unnoticed

**Showed.** A log with a flipped bit in its `.rewrite` file opened without what the file held, and cut the file.

**Cause.** raft-engine moves what quiet shards still need to such files, and cuts the newest of them at any damage. The numbers of [D27](D27-damaged-log-cut-in-silence.md) cover only the files that batches are written to.

**Fix.** The note of what was synced also holds a digest of every shard's record. And a replica whose log ends before its own commit index is damaged, where the index used to be lowered.

**Test.** `damage_to_what_the_engine_has_rewritten_is_noticed`.

**Cost.** Each sync hashes some 30 bytes for each shard. The digest says nothing while the note is behind, as after a loss of power; such damage may then pass for an old disk.
