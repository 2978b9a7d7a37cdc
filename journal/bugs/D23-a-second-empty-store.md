# Founders that came back empty started a second, empty store

**Open.** In one case: every founder is replaced by hand, none is told of a later node, and no later node can reach any of them.

**Showed.** A cluster of one grew to three, and its first node came back with no disk: it elected itself and answered 404. So did the replacements of three founders whose shard had long moved to later nodes.

**Cause.** A replica that starts asks only the voters that its disk names, and an empty disk names the founding ones. Empty voters took each other for a new cluster.

**Fix.** Where fewer than two voters hold anything, they must also hear from every other node that they know of, and those say where the shard has gone. An empty disk knows nobody, so there are three ways to learn of later nodes:

- `--added` names them. A cluster with one founder does not grow without it.
- `--added-file` names a list of them. `cluster up` puts it in every command and `cluster add` keeps the list, so even a command from before the cluster grew will do.
- Later nodes call every founder twice a second, and a node with no such file waits 3 s for that. Before, an election raced a call to a random node, and won 10 times in 25. Now it won none.

A replica never stands among voters of whom two have left, and steps down if it leads them. What a second store wrote [is kept out of the real one](second-store-mixed-with-the-first.md).

**Test.** `testing/store/tests/cluster/founders.rs`. `test_founders_that_know_of_no_later_node_start_no_second_store` shows the open case, and is expected to fail.

**Cost.** A new cluster serves nothing until all its nodes are up, and for 3 s more if it is started by hand with `--peers`. A shard with one replica, or two empty ones, starts likewise, and only with every known node or an empty stand-in for it.

**No fix is possible.** Take two histories. In one, three machines with empty disks run the documented commands for the first time, and must serve. In the other, they replace the founders of a grown cluster, whose other nodes are
frozen or cut off, and must not. The commands, the secret, the disks and every message are the same. Nothing that we write can make them differ, as all that the old cluster ever wrote is on disks that are gone or out of reach,
and a plain S3 client brings nothing of ours. Any wait can be outlasted. Only the operator knows, and has the two flags to say so. The founders step down when a later node calls, and what they took until then is lost.

**Tried.** On paper, a separate command that founds a cluster. The documented commands would then no longer start one, and a script that ran it at each start would be no safer.
