# Two bad disks of a key's three can lose its last writes

Our store saves a write on two of three replicas. It promises to keep it when one of them comes back old or empty. This is what two do, run on three nodes with 30 keys:

| Nodes 1 and 2 come back | Node 3 | Keys found |
|---|---|---|
| Empty | Had the writes | 30, once one is started with `--accept-loss` |
| From old copies | Had the writes | 30 |
| From old copies | Was down during the writes | **0**, and all nodes are healthy |

So only writes that the third replica never got are lost. While it is up, that is the last few milliseconds.

**No fix is possible.** Take two histories. In one, all three nodes lose power at noon, and start again: the store must serve, and a key that was never written must be absent.
In the other, node 3 stops at noon, nodes 1 and 2 save a key, and both are put back to their disks of noon. Every byte of every disk is the same in both, so no rule answers them differently.

Nothing that we write can make them differ. It would have to be written on node 3, which is down, and a store that waited for it would stop whenever one node does.
More replicas would move the limit to three disks of five, and no number ends it: the writes are then on no disk at all.

**The two stops** have the same root. With one node down, a second that restarts waits for it, as [it cannot tell](../store-old-disk.md#can-the-price-be-lowered) a restart from an old disk.
With all three replicas corrupt there is no whole one to copy, so the shard stops, and erases nothing. A damaged disk beside an old one has [its own rule](../bugs/damaged-disk-beside-an-old-one.md).
