# A large put kept its space for a day if its node stopped

**Found by** an independent test of the store, run by a model.

**Showed.** A node was killed in the middle of a put, and its chunks stayed on every replica.

**Cause.** Only the node that received the body knew that it had ended.

**Fix.** Nodes say in gossip which bodies they are receiving, and a leader discards any other. While a node is silent it waits for `--dead-after`.

**Test.** `a_put_whose_node_is_restarted_keeps_no_space`, `a_put_whose_node_dies_keeps_no_space` and `a_slow_put_keeps_its_chunks`.

**Cost.** While a put takes over 4 s, its leader greets every node every 4 s. A put fails if its node is paused for `--dead-after`. Beside a node of an earlier release, chunks still wait for a day.
