# Founders that came back empty started a second, empty store

**Open.** In one case, which is under Cost: every founder is replaced, and none is given `--added`.

**Showed.** A cluster of one grew to three, and its first node came back with no disk: it elected itself and answered 404. So did the replacements of three founders whose shard had long moved to later nodes.

**Cause.** A replica that starts asks only the voters that its disk names, and an empty disk names the founding ones. Empty voters took each other for a new cluster.

**Fix.** Where fewer than two voters hold anything, they must also hear from every other node that they know of, and those say where the shard has gone.
An empty disk knows nobody, so the new flag `--added` names the later nodes, and `cluster add` puts it in every node's command. A cluster with one founder does not grow without it.
A replica never stands among voters of whom two have left, and steps down if it leads them.

**Test.** `testing/store/tests/cluster/founders.rs`. `test_founders_that_know_of_no_later_node_start_no_second_store` shows the open case, and is expected to fail.

**Cost.** A new cluster serves nothing until all its nodes are up. A shard with one replica, or two empty ones, starts only with every known node, or an empty stand-in for it.

One case rests on the operator: every founder is lost, and their replacements are started by hand without `--added`. Their commands, their disks and what they hear are then
exactly those of a new cluster, so no rule can stop the one and start the other. They step down when a later node calls, and what they took until then is lost.

**Tried.** On paper, a separate command that founds a cluster. It would close that case too, but every script that starts a store would have to run it, and one that ran it at each start would be no safer.
