# One slow disk

**Problem.** With one disk of five held to 20 operations a second, the whole lake fell from 270 commits a second to 62. A sync then takes about half a second. The store had been built so that
a slow disk does not look like a dead node, and so that node went on leading a fifth of the shards. A log's keys are hashed, so every busy table met it within a few positions.

| Option | |
|---|---|
| A leader answers once both followers have synced | Not built. Raft allows it, but the leader would apply entries that its own log lacks, and the log is its only journal |
| Followers time their leader's appends | Not built. A leader sends before it syncs, so they see nothing wrong |
| A fixed limit on the time of a sync | Not built. Where all nodes share one disk, or all are overloaded, they would pass their shards round for nothing |
| **Every Raft message says how long its sender's syncs take** | Chosen. A replica is slow if that is over 50 ms, and four times another's |

A slow leader hands over as a stopping one does, and a slow follower is never chosen to lead. After `--dead-after` its replicas are copied elsewhere as a dead node's are, since a follower that cannot keep up also keeps the others from trimming their logs.

- The time is the median of five syncs, and its worst is remembered for 10 s, so that neither a straggler nor a burst of quick syncs moves anything. One that has been under way for a second counts at once.
- At first three syncs of 50 ms were enough. Healthy nodes on separate machines handed nothing over, but five that shared a busy disk seemed to: two shards went back to their node ten seconds after a burst.
  So slowness must now last a second, which three syncs of a capped disk do anyway. The run below is from before that.
- A node with no replicas has the least load, and syncs nothing. It would have been given them all back. So while it is slow it writes a probe each second, and tells whoever asks it to take one.

`corvid` for 90 s on five store machines of two cores, with one disk capped from second 25. One run each, side by side, with the same clients.

| The store | Commits ended each second, before | After | The hottest table's longest gap |
|---|---|---|---|
| `b37665f` | 285 to 313 | 165, 22, 33, 71, 6, 5, in spans of 5 s | 28 s |
| `00c5cc0` | 281 to 313 | 277 to 322, and 299 of 300 over the run | 2.0 s |

That gap is the finding out: three slow syncs, and the next half-second check. The copying, half a minute later, cost a gap of 0.8 s, and a p99 of 1.5 s in that span. Between and afterwards the p99 of a span was 250 to 670 ms, and before the cap 310 to 470.
