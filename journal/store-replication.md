# How the store replicates

## The problem

Every table benchmark is measured through the store, and every promise assumes that its put-if-absent
and its 404 are linearizable. The table layer is a hard client: it sends copies of one conditional put
at once, and asks for many keys that do not exist. The store must also hold at 100 nodes with no
master, and fail over in 2 s.

## Consensus

Only the chosen option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Paxos for each key | No leader and so no failover pause. But we would write the protocol ourselves, and racing puts, our commonest case, duel |
| openraft | Tasks and timers for each group, and no say in what leaves the node when. The old-disk rule needs that say |
| **raft-rs, many groups on one thread** | Chosen. It is a state machine with no I/O, so all of a node's groups share one sync, and we can filter its messages |

Keys are hashed to shards. Ranges would make listing cheap, but a log's keys are consecutive, so the
hottest table would sit on one shard. The price is that a listing asks every shard. Founding replicas
are neighbours on a ring, which gives each node four Raft peers at any cluster size. We expected to
need quiescent groups for the idle limit and did not: 100 idle nodes used 1.01 cores, with a heartbeat
every 150 ms.

Each leader moves its own shard: add a learner, promote it, remove the worst voter. The only shared
state is a gossiped map of who holds what, and a stale map costs a redirect.

## A frozen leader

A killed node closes its sockets. A frozen one accepts a request and says nothing, and may act on it a
minute later. The node that took the client's request cannot wait, and cannot simply send it again: a
put-if-absent would then lose to itself, or come back to life after a delete.

Comparing the stored object's id with the request's fixes the first and not the second. Remembering
request ids for a fixed time needs clocks. So each command carries a ticket: the sending process, a
number, and the lowest number that it still waits for. The shard remembers outcomes from that number
up, and refuses anything below. With that, resending is always safe, and the router keeps its first
request open while it asks the other replicas who leads.

Longest wait of any request at 500 puts/s, 9 nodes, with a load average of 50 on 32 cores:

| Fault | Four runs, ms |
|---|---|
| SIGKILL | 530, 487, 689, 530 |
| SIGSTOP | 572, 515, 622, 723 |

## Reads

A lease would make a 404 free, but a frozen leader's lease is only as good as its clock. Every read
instead waits for a round of heartbeats, which all reads that arrive together share. Followers answer
those without waiting for their disks.

A profile of 20,000 gets/s put 55% of the time in the kernel, most of it waking threads. So we tried
sending each round to the quickest follower only (d9e2f30), expecting to save a quarter of the CPU.
8,000 missing keys a second for 5 s, two runs each, at a load average over 100:

| Rounds go to | Threads | TCP segments a request | CPU seconds |
|---|---|---|---|
| Both followers | 4 | 7.7, 8.9 | 9.9, 12.4 |
| The quickest | 4 | 7.0, 7.4 | 11.4, 12.8 |
| The quickest | 2 | 7.3, 7.8 | 11.8, 15.6 |
| The quickest | 1 | 7.1, 7.5 | 8.6, 12.8 |

Fewer segments, but no saving that we could see through the noise, and a follower's freeze would have
delayed reads. It was taken out (4bd1003). What did work was
[asking one witness](store-speed.md#one-witness-in-place-of-a-round-of-heartbeats), which left these rounds as the fallback.

## A bug that the tests missed

A replica refilled from a copy crashed its node the next time it stood for election, if no entry had
been applied in between: raft-rs must be told that a snapshot counts as applied. The tests wiped disks,
but so soon that the log still reached back to the start and no copy was needed. Damaging random files
in a loop found it in the third round. `a_replica_made_from_a_copy_can_lead_at_once` now waits for the
logs to be trimmed first (e96a68c).
