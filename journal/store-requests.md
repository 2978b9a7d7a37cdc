# What a request costs the store, in packets and wake-ups

**Problem.** On 48 machines a request took about 14 packets, and each packet cost more in the machines' tunnels than in the store. On one machine the store took a third of each commit's processor time.

**The least.** A get needs its request, its reply and one acknowledgement, and two wake-ups: one to take it, and one to answer when the profile says.
It took three more packets to pass it to its leader, three to ask a witness, and four to ten wake-ups. [The profile is flat](store-speed.md#what-a-request-costs), as it was.

| Change | Gain by itself | |
|---|---|---|
| **A busy client sends each key to its leader** | 858 to 758 µs a request under a light `ceiling`, with the endpoints listed out of order and in order. One run each, which that machine's noise could explain | Kept |
| **The leader asks the witness, once for all its reads of a tick** | Packets between nodes for a get: 5.5 to 5.0 on 16 nodes, and 5.6 to 5.0 on 32, at 250 gets a second each. On 8 nodes at 1,250 each, whose links already carried several frames in a packet, 2.3 to **2.5** | Kept, for large clusters |
| **Plain gets pass s3s by,** and a request sets one timer fewer | With the row above, 399 to 372 µs a request on a mixed load, and 237 to 230 on absent keys | Kept |
| **A frame's length goes in the same write as the frame** | A packet for each frame of over 32 KiB. Not timed | Kept |
| A connection that wakes itself is polled again at once | None: 11,300 wake-ups a second before, and 10,500 after, with no less time | Built in `3436d7e8`, and taken out in the next commit |
| mimalloc keeps free memory for 10 s | None. Page faults stayed at 7% | Tried by its variable |
| Two request threads | 167 to 157 µs for an absent key | |
| One request thread | 167 to 121 µs, and 372 to 308 on the mixed load | |

The loads are `examples/load` on the profile `s3`. Variants ran side by side on twelve cores of a busy machine, once each.

## Knowing the leader

[Earlier](store-speed.md#one-witness-in-place-of-a-round-of-heartbeats) we ruled this out, since clients are ordinary S3 clients. They still may be. But a handle with 16 requests under way, or one for every other endpoint if that is more,
has connections to all of them anyway, and had no reason to prefer one. It now takes the one that leads the key's shard in a store as founded.
The store could have named its leaders in a header. That would follow moves, but needs a table in each handle and a path from replies back to the choice of endpoint.

A copy of a request still goes to another node, which finds the next leader if the first has died. An endpoint that is in trouble, or owes over twice its share, is passed over, so a hot key does not bury its leader.
The profiles are untouched: every request draws its own latency wherever it arrives. A real cloud store has one endpoint, and gains nothing.

## Wrong guesses

- I expected the shared witness to save nearly three packets. Half of all gets are too short for the tick of 8 ms, and a quiet node has only one or two reads in a round.
- I expected s3s to be a third of a get. It is under a tenth, as the earlier profile had said.
- Bodies arrive in pieces of 32 KiB, and I took those for the seven wake-ups of each request in `tenfold`. They were not.

## What is left

tokio wakes a second thread whenever it has two tasks ready, so a lightly loaded node pays for each event twice or more. One thread avoids that, and `--threads 1` suits a node that needs under half a core. It is not the default, as a busier node would fill it.

Threads that stand by, blocked in tasks until the first falls behind, would have that gain at any load. That was not built: a task that has yielded on such a thread would stay there until it stood up.
A small conditional put that loses still goes through the log, where a read would do.
