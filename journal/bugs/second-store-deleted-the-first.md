# A second store made the real nodes delete their replicas

**Found by** an independent test of the store, run by a model.

**Showed.** The founders were wiped and founded again while the later nodes were paused. The second store moved its shard once. When the real nodes woke, all three dropped their replicas.

**Cause.** Nodes with one secret and shape took each other for one store. Gossip keeps the members with the higher log index, and that was the second store's.

**Fix.** A store has [an identity](../store-identity.md), which nodes compare as they connect.

**Test.** `a_second_store_that_has_moved_its_shard_takes_no_replica_from_the_real_one`, and its neighbours in `founders.rs`.

**Cost.** A second store no longer gives way by itself: the operator empties its folders. A new store takes no node of an earlier release.
