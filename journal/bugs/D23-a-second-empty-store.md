# Founders that came back empty started a second, empty store

**Showed.** A cluster of one grew to three, and its first node came back with no disk: it elected itself and answered 404. So did the replacements of three founders whose shard had long moved to later nodes.

**Cause.** An empty disk started as a founding replica. Three machines that start a store, and three that replace its founders while the later nodes are out of reach, have the same commands, disks and messages. Only the operator knows which it is.

**Fix.** `store found` marks a folder, and the node's first start uses the mark up. `cluster up` does that only for a new cluster. On any other empty disk a replica has no members, so it never stands, and it waits for a leader's copy.
It does not vote either, or two empty disks would elect an old one. There are two exceptions: a shard with two voters, which could never elect again, and a node with `--accept-loss`, which is the way back from two lost disks.

**Tried.** Later nodes called every founder twice a second, and an empty node waited 3 s for a call. Any wait can be outlasted, so that is gone.
`--added` stays, for an *old* disk: the lone founder's copy from before the cluster grew would otherwise serve by itself. What a store that is founded twice by mistake writes [is kept out of the real one](second-store-mixed-with-the-first.md).

**Test.** `testing/store/tests/cluster/founders.rs`, and `test_founders_that_know_of_no_later_node_start_no_second_store`.

**Cost.** One more command for a store that is started by hand. A wiped founder always gets a whole copy, where a short log might have done.
