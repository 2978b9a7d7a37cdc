# A second store answered for one that ran the previous release

**Found by** an independent test of our store, run by a model.

**Showed.** The founders were founded again with this release, beside two real nodes of the previous one. They called saved keys absent, and took a second put-if-absent, for ever.

**Cause.** An earlier release does not name itself in the handshake, so all such callers counted as one, and one rival stops nothing.

**Fix.** A node hears such a caller out. It answers its gossip with an empty map, and the caller's own map then shows whether it is of a store. A node gossips on one connection at a time, so two connections that take turns are two nodes.

**Test.** The tests in `testing/store/src/peer/outsider.rs`.

**Cost.** Two nodes of a store that this release founded count as rivals if they are started with an earlier release after a shard has moved. The store answers 503 until 30 s after both are stopped, or two minutes after one is.
