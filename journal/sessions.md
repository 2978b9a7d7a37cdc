# What a call costs a relay

**Problem.** Each call to a relay was an HTTP/2 request, with a ticket of its own and two tasks. With one table flooded, the sockets' threads took 60% of the relay's time.
A cold writer made eight such calls with two key pairs, so when 5,000 started together their first commits took over a second.

**The floor** is about 12 µs for a commit that shares its segment: a share of a socket's read and write, two seals, and MessagePack in and out.
A commit with a segment of its own adds a request to the store, which is 37 to 68 µs with our client.

## The transport

| Option | Verdict |
|---|---|
| Several commits in one post | Not built. Each answer would wait for the slowest, and a cold writer would gain nothing |
| A WebSocket, or one long HTTP/2 stream | Not built. A proxy that buffers whole bodies hangs on either, and only a timeout would show that. A WebSocket also costs a round trip first |
| Keys for each connection, with counted nonces | Not built. A replayed connection would reuse the relay's nonces, unless a handshake came first |
| **Frames on the same port, sealed as posts are** | An HTTP server rejects the first line at once, so falling back to posts needs no timeout. The argument for safety is unchanged |

[The specification](../spec/commits.md#relays) has the bytes. We frame by hand, because a relay must find room for a call before it takes in the body, and should keep no large buffer for each of 15,000 connections.
Calls over TLS are still posts, and gain little of this.

A ping must not wait while the pass of the call ahead of it is checked. So that call is read into room that is kept apart, which strangers can fill without harm to known writers.
A process's first pass is for the key that it already reads with, so it needs one connection and one key agreement for each relay.

## Each change's gain

These are commits a second for each core of the relay, in `scale flood`. Builds filled the machine, which cost the first row a third to a half of its quiet figure. Each number is one run.

| | One table | 2,000 tables |
|---|---|---|
| Posts | 8,400 | 1,660 |
| Sessions, with one task for all of a caller's calls | 20,300; 21,100 | |
| Rare paths are boxed, and a turn passes on without waking the sockets' thread | 20,300; 23,300 | 2,040 |
| Endpoints count keys by hash, and a segment copies less state | 21,000; 23,800; 26,600 | 2,570 |
| A process with 128 calls under way gathers them for a millisecond (alternated with the row above) | 22,200; 25,300; 28,300 | |

I expected more of the boxing, whose gain is within the noise. What is left on one table is flat. Encoding segments is a tenth, checkpoints about as much, and decoding calls 7%.
Two threads in place of 32 gained 3%. Over many tables, requests to the store are 40% of the time and the sockets 8%.
Copying and hashing carried bytes were under a tenth of the relays' time in `tenfold`, and were left alone.

On a quiet machine, before the last row, a core took 28,700 on one table (13,000 before) and 2,600 over 2,000 (3,200 before, in another series). Both goals are missed.
So is `ceiling`, which got worse: it saved 1,585 a second, where it had saved all 2,000. That build had many other changes, and we have not found which is to blame.
Its one thread makes over four requests to the store for each commit, since nearly every commit first opens its table.

## Bursts

In `tenfold` a burst is 1,250 commits, or sixty packs at once. Bursts are 4% of the commits, so they are the warm p99. Each row is one run of 11 s with two bursts, on the same busy machine.

| | Median call in each burst's half second | Warm p99 |
|---|---|--:|
| Two copies of every pack | 232; 262 | 377 |
| And a segment carries at most 128 KiB | 270; 193 | 375 |
| **And one copy once twelve packs are under way** | 156; 153 | 299 |

The second row gains nothing by itself here. It spares the relay's link a fifth of its bytes, and keeps segments small enough to be hedged on any link.
Hedging those single packs after the usual time of a put lost to two copies, by 567 to 413, in an earlier pair of runs in which the store stalled.

**Why `storm`'s warm p99 varies.** Each of its bursts is one segment of 2.4 MB, whose put took 49 to 84 ms, with three copies or five. A run of 30 s has three, and each is over 1% of its commits.
So that p99 is about the worst of three draws, and one slow put decides it.

## The rules of overload

Twenty-two rules were removed in turn, from admission, a refused writer's conduct, pings and falling back. A test fails for each.
Those that had none are now tested in `crates/relay/tests/refusals.rs` and beside `admission.rs`.

In the scenario `resizing`, a fourth relay joins under 250 commits a second, and then another leaves. Only their own tables change hands, and the longest commit took 245 to 407 ms on eight seeds.

On the busy machine `overload-writers` at 800 a second lost none of its rate, and was normal after 5 s. In `stalls`, losing a relay paused the hot table for 0.2 s, losing all for 1.1 s, and losing a store node for 0.5 s.
That run gave 5.2 s for the frozen transaction. Its p99 fits only one such pause, so the blow probably fell late, beside the freeze of the whole store. A run that ended before that freeze gave 0.1 s.
