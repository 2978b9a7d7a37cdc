# A second store's log passed for the real one once the shard was back on another founder

**Found by** a rare failure of `a_second_stores_log_does_not_pass_for_the_real_one`.

**Showed.** After a store was founded again by mistake, node 1 kept the second store's log, counted towards the real shard's majorities, and was offered the lead for ever.

**Cause.** [Such a replica](second-store-mixed-with-the-first.md) was dropped only while two of its founding voters were no members. The real leader added node 2 again before node 1 had looked, so only one was missing.

**Fix.** A replica that knows only its founders, with no change of members in its log, is dropped as soon as the shard's voters differ at all. A follower takes messages and copies only from a node that its log or its map calls a voter. A leader changes no members while its map shows newer ones.

**Test.** `a_shard_does_not_go_back_to_a_founder_that_is_of_a_second_store` forces that order.

**Cost.** A founder that has missed both the adding and the promotion of a node gets a whole copy. A follower that has missed a promotion hears the new voter only after gossip has told of it.
