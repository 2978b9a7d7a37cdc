# Replicas of a second, empty store took the places of the real one's

**Showed.** After founders had started [a second store](D23-a-second-empty-store.md), the later nodes were thawed. Their leaders gave shards to the founders, who kept the second store's logs, were made voters, and counted towards majorities.
Real replicas were dropped to make way for them, until some shards had one real copy left.

**Cause.** Raft takes two logs with the same terms and indexes for the same log, and a follower that has committed more than it is sent says that it has everything. The founders would have dropped their replicas only after five silent seconds.

**Fix.** A replica that still has its founding voters, of whom two have left, and has no change of members in its log, is dropped before it takes another message. If it was of the real store, its log ends before a change that was committed
without it, so nothing rests on it. Until gossip has told it where the shard is, it ignores nodes that it has not heard of.

**Test.** `a_second_stores_log_does_not_pass_for_the_real_one`.

**Cost.** A founder that has missed two moves of a shard gets a whole copy, where the log might have done. A second store that was itself given later nodes is told only by [its identity](../store-identity.md).
