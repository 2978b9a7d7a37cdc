# A store node that is starved

**Problem.** On borrowed machines the host took up to 60% of some nodes' time, and a put's p99 was 1.3 s. The copies of a put go to different nodes, but all are passed on to one leader.
The store knew a dead node and a slow disk. A node that answered late was neither. If it lost an election, it got its shards back within a second, as their preferred leader.

| Option | |
|---|---|
| Count its lateness as the time of a sync | Not built. After `--dead-after` its shards would be copied elsewhere, and hosts change by the minute |
| Time the request threads' queue | Not built. A hot shard would then be passed round its three nodes |
| Read the kernel's count of stolen time | Not built. It misses a stopped process and a throttled container |
| **Every Raft message says what share of its time the sender's tick was late** | Chosen. It needs no new timer, and earlier releases pass over the field |

A replica is starved if that share has been over a quarter in three spans of 0.4 s in a row, and is three times another voter's. So one freeze moves nothing, and neither does a machine on which all nodes are starved.
The figure is remembered for 10 s, and a follower goes on reporting it, so shards do not go to and fro. At first a shard went back as soon as the other nodes lost a third as much, which its test showed on a busy machine. Now none goes back to a node that loses over a quarter, and more than its leader.
A starved leader looks for an heir at every tick, since it gets few of them.

Five nodes on the profile `s3`, with one stopped for 270 ms in every 300. The load went to the other four: 1,000 gets of absent keys and 200 puts in two copies a second.
Old and new ran side by side on twelve cores, three times, while the machine's load average was about 110. These are p99s in ms.

| | Gets | Puts |
|---|---|---|
| Before | 271, 273, 270 | 283, 287, 281 |
| After | 89, 86, 85 | 104, 97, 102 |
| After, with no node stopped and four times the gets | 83 | 96 |

## Clients

A client avoided an endpoint that had been silent for 400 ms, which such a node never is. It now keeps the mean time of each endpoint's last few small gets.
One whose mean is over 100 ms and three times another's gets nothing for 5 s, not even a copy. Its first quick answer clears it.
A rule on single answers was rejected on paper: one get in 800 takes five times the usual by chance, so a relay would have avoided every node all the time.

This part has not been timed by itself. A handle that only puts learns nothing by it.

## Together

`ceiling` at 300 commits a second, with the new client and the same node stopped. One run each, at a load average of 160.

| The store | Appends after the start, p50 / p99 | A plain put's p99 |
|---|---|--:|
| Before | 250 / 1,181 | 309 |
| After | 99 / 250 | 155 |
| After, with no node stopped | 129 / 393 | 138 |

## What it does not see

A host that takes its share in slices of a few milliseconds makes a tick only a little late. Such a node is slow only once it is also full.
