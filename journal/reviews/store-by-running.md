# An attack on the store, by running it

[The first review](store.md) had only read most of these fixes. Here real processes served boto3, and a preloaded library made their disks fail.

**The load.** Three clients raced to create the same keys, and three overwrote and deleted their own, with small puts, puts of several chunks, and uploads in parts whose completes were sent again or raced an abort.
Each request went to a random node. Every read was held against what had been acknowledged or refused. There were eight runs of up to five minutes, on one to six nodes, with over 30,000 writes that got an answer.

| Part | Attack | Result |
|---|---|---|
| Conditional puts, uploads in parts, copies of shards | Kills, pauses, wiped and old disks, and dead nodes whose shards moved | Held: no write was lost, no key had two winners, and no aborted upload appeared |
| Uploads in parts | Lost replies | **A saved object was reported as failed.** [Fixed](../bugs/completed-upload-called-unknown.md) |
| Failed syncs and writes | `EIO`, `ENOSPC` and short writes on one node or all, with the unsynced pages zeroed | Nothing was lost |
| Loss of power | All nodes killed, also while starting, and all unsynced bytes and names torn or removed | **No node opened again.** [Fixed](../bugs/value-files-names-not-synced.md), and 98 more losses then held |
| D27 | Reads that fail | **Saved writes were erased.** [Fixed](../bugs/log-cut-at-a-failed-read.md). Reading that code showed [a second hole](../bugs/damage-to-a-rewritten-log.md) |
| H1 and its follow-up | A file flipped, cut or removed on one node, with the others up or killed. Rot in two replicas under load. All three unreadable for 4 s | Held, and all healed. [A lasting bad sector](../bugs/bad-sector-never-repaired.md) did not, which is fixed |
| H19 | A disk filled with small objects | **A merge filled it, and the node stayed down.** [Fixed](../bugs/H19-deletes-on-a-full-disk.md), as is [the engine's count of runs](../bugs/flushes-outran-merges.md) |
| D23 | Founders replaced by hand while the later nodes were up, or frozen | **A second store started 10 times in 25**, and [took the real one's place](../bugs/second-store-mixed-with-the-first.md). Both fixed |
| D24 | Old disks among pauses, slow syncs and changes of leader. No message was held back on purpose | Held |
| D25 | Every boto3 operation on a bucket, with each optional parameter: 662 calls. Keys, prefixes and delimiters of odd characters, against a model | Only puts and deletes changed an object, and listings were exact |
| A39 | Bodies cut short, too long, or with a wrong hash, in each framing | Held. But [a put with no length, and a delete's digest](../bugs/unchecked-deletes-and-lengths.md), did not. Fixed |
| D26 | A folder that was moved, linked file by file, or named as `.` | Refused |
| S2 | 300 strangers against 256 descriptors: half a handshake, unread replies, endless bodies | A put took 2 s at most, and the node stayed up |
| S3 | A filter that names s3s at `trace`, and a wrong presigned request | No signature or key in the log |

**Seen, and left.** After a short write that then goes on, lsm-tree notes a wrong checksum for a good file. The scrubber has that replica copied afresh; a store of one node goes on serving, but calls itself unhealthy.
By reading, half a copy of a shard that is never resumed keeps its space until the node restarts. One whose flush failed also counted against the node's memory for good; it is now dropped.
Both [the checksum](../bugs/short-write-called-rot.md) and [the half copy](../bugs/half-a-copy-kept-its-space.md) have since been fixed.

**The stall of [the soak](../soak.md#a-stall-that-readers-did-not-get-over)** was not reproduced, but one way to it was. lsm-tree holds a tree's lock through several syncs of its list of files, and one thread applies the writes of all a node's shards.
With the objects' syncs slowed by up to 0.7 s, and the log's not at all, the slowest put to a lone node went from 0.08 s to 2.4 s. A busy disk on a store with no other node would do the same for longer. That run kept nothing that could confirm it.
