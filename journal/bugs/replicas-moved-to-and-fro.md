# With disks nearly full, the store moved replicas to and fro without end

**Showed.** In a run of [the unfinished work](../reviews/unfinished-work.md), at about 200 steps a minute. That work had not changed the rule.

**Cause.** One byte of room was enough for a node to be sent a replica. The copy filled its disk, so it was given up or moved on, which made room for the next.

**Fix.** A node says how much room it has, and is sent a replica only if that is a quarter more than the shard's objects take.

**Test.** `a_replica_is_not_sent_to_a_disk_that_it_would_fill`. It needs to mount a small file system, and says so where it cannot.

**Cost.** Nodes of different builds cannot gossip. Two leaders that choose one node at the same moment can still fill it between them.
