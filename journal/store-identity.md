# A store's identity

Two stores can share their addresses, secret and shape, as when `store found` is run again after a loss. Their nodes mixed their maps, and [deleted replicas](bugs/second-store-deleted-the-first.md). Only the chosen option was built.

| Option | Trouble |
|---|---|
| The operator gives `store found` a name | Existing scripts give none, and a script that runs twice gives the same |
| A key in shard 0, written by consensus | A store has none while that shard is down or full, and `--accept-loss` can lose it |
| Each founder has a token of its own | One replacement that is founded by mistake could no longer join |
| **Founders agree on the lowest of their random numbers, and settle on it as a shard starts** | Stores of earlier releases all count as number 0 |

A node shows in its nonce that it will name its store, so an earlier release sees the handshake that it knows.

Neither store gives way. The older is not always the real one: a store may be founded again on purpose, and a forgotten node wake months later.
But clients of one must not be given the other's answers, so a node answers 503 while two nodes of another store call it. One is not enough, or a single stray disk would stop a store.

## Joining

An empty node may hear a stray node first. Again only the chosen option was built.

| Option | Trouble |
|---|---|
| It settles on the first identity that it hears | The two [stop the real store](bugs/a-replacement-joined-a-stray-node.md) |
| It adopts that identity provisionally | It takes in the stray's map meanwhile, and would carry that into the real store |
| **It waits for two nodes that name one store** | It needs two exceptions |

One node is enough once every other founder has been heard and names no other store, as in a store of two, or after two disks were lost.
An added node may know of no other living node, so it also takes the word of one founder that nobody has contradicted for 5 s.
