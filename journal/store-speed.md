# The store's tails, its CPU, and overload

At half load the store's p99 was 18.5 ms for puts and 149 ms for gets, against a limit of 10. A table
benchmark with 5,000 writers saturated six machines, and its puts then queued for seconds.

Figures are from `scripts/bench-store` on a quiet 32-core machine, one for each run, unless they say
otherwise. "Before" is the store of `bad260a`, under the repaired load generator.

## The pause of 0.2 s was not in the store

We suspected compaction, or a blocked runtime. But gets of absent keys paused too, with nothing being
written, and gets flat out had a shorter tail than paced ones. `strace -T` on the load generator showed
`socket()` taking 13 to 27 ms, for descriptors just past 64, 128, 256 and 512. Linux doubles a
process's table of descriptors as it fills, and in a process with threads waits for an RCU grace period
each time. A paced load feeds that: each stall queues requests, which open connections, which bring
the next stall.

Opening one high descriptor at the start cures it (2f69eea). The unchanged store then had a p99 of 4.3
to 6.3 ms for gets. That was on another processor than the 149 ms, so the two are no exact pair. Nodes
do the same now, since `accept()` stalls alike when thousands of clients arrive.

## One witness in place of a round of heartbeats

A 404 cost six messages between nodes, and crossed to the Raft thread and back on three nodes. Nearly a third of
its time went to putting threads to sleep and waking them.

| Option | Verdict |
|---|---|
| Leases | Still no: they trust a clock |
| Heartbeats to the quickest follower | [Tried before](store-replication.md#reads). It saved messages and no wake-ups |
| Clients that know the leader | They are ordinary S3 clients |
| **The node that takes the request asks the leader and one follower at once** | Chosen (bb85b58) |

A round of heartbeats proves only that a majority was in no later term after the read began. Nothing
says that the leader must collect that proof. So each replica shows its term where any thread can read
it, and the leader its commit index too. A read is now four messages, or two if the node holds a
replica, in one round trip, and the Raft thread takes no part. If the witness is late or in a later term,
or the shard has four voters for a moment, the read falls back on heartbeats.

The first draft had the leader show the last entry that it had given to its applier, since nothing later
has been acknowledged. That is wrong, and we saw it on paper: a deposed leader can learn of a commit,
apply it and serve it, before the new leader has applied it. It must be the commit index.

With that came mimalloc, as a tenth of the profile was glibc's allocator, and a yield before a link is
flushed, so that a busy node sends many frames in one call (f4ed0b8). The machine was too noisy to tell
those two apart from nothing, so only the sum is known:

| | Before | After |
|---|---|---|
| CPU for a 404, at 20,000 a second | 561, 581, 594 µs | 283, 314, 305 |
| 404s a second, on six nodes of one core | 66,537, 56,774, 58,457 | 84,678, 87,530, 86,005 |

A busy node spends about 65 µs on a 404. The rest, at half load, is the price of waking idle cores.

## The puts' tail was the second journal

On a new cluster, puts at 5,000 a second still had a p99 of 14 to 16 ms, while nine processes that only
appended and synced had 1.1 ms. We first blamed the log's growing files, whose syncs also write metadata.
Every node also synced four seconds' worth of fjall's journal at once, and all in step.

| | p99 for 1 KB, ms | Max, ms |
|---|---|---|
| Before | 10.9, 14.1, 13.7 | 60, 63, 62 |
| f4ed0b8 | 15.9, 14.1 | 62, 71 |
| With log files filled ahead and reused (two flags, not kept) | 15.4, 13.7 | 67, 51 |
| **[No journal](store-disks.md#no-second-journal), and flushes at random times** (f4269d8) | 5.9, 6.9 | 13, 19 |

The same change lets a read know when its tree is syncing a new list of files, which it does under a
lock. Such a read now goes to another thread, where before it held up one of the runtime's four.

| Beside 1,000 puts a second of 100 KB | Before | After |
|---|---|---|
| p99 of 20,000 404s a second | 20, 59 ms | 6.5, 5.3 |
| p99 of the puts | 48, 89 ms | 43, 24 |

A put of 100 KB still costs 2.2 ms of CPU on a busy cluster, down from 2.5 to 2.8 (on another machine
the old store had 2.2 too). Its profile is flat: 18% copying, 16% writing files, and 16% MD5, SHA-256 and
checksums. The real gain is that it writes 600 KB where it wrote 900, and the disk is what runs out first.

## Ten million keys

The first whole run outlasted its time limit. In the second, a put's CPU went from 260 µs to over 700 just past
three million keys, and a third of the profile was loading blocks. A table's filter had grown past what one of the
cache's many parts will keep, so each lookup of an absent key read and checked all of it again. With filters
and indexes kept in memory (0805a60), ten million puts averaged 283 µs.

Flushing by the clock has a cost that showed here: every fourth flush rewrites a level, however little it
holds. We tried merging twelve at a time, into smaller tables. At 50 puts a second beside 400,000 keys, a put
cost 978 µs against 1,146, in one run each on a busy machine. That was too little to go on, and it was not kept.

## Shedding

A node counts the reads and the writes that it has under way, and past 1,024 of either answers 503
before it checks a signature. Injected latency does not count, or a slow spell would look like overload.

- One limit for the node would let a shard with no leader fill it. So each shard keeps a share.
- The first version counted a put once its body was in (bb85b58). A burst all got through the door
  before any was counted. A body now counts from its first byte, by its announced size (66fce34).
- Counted by its whole size, eight large uploads would fill a node, and the aws command sends ten. They
  pace themselves, so a body counts as 16 requests at most.
- A semaphore for bytes would bound memory exactly. We did not build it: a few clients that freeze in
  the middle of a body would hold it, and stop every put.

| 5,000 connections putting 100 KB, six nodes of one core | Puts a second | p50 | p99 | Peak memory |
|---|---|---|---|---|
| Before | 1,075, 1,480 | 3.5, 2.1 s | 7.2, 7.0 s | 849, 956 MiB |
| Counted when the body is in | 1,758, 1,599, 1,353 | 1.3, 1.6, 2.0 s | 3.3, 4.2, 4.2 s | 720, 786, 779 |
| Counted from the first byte, and no journal | 2,049, 2,158 | 0.38, 0.38 s | 0.96, 0.66 s | 495, 475 |

For small requests it does less. With 9,000 connections the p99 of a 404 is 0.3 s with shedding or without:
a node that is short of CPU leaves most of its queue in the sockets, where nothing counts it.

## Sixteen thousand connections

The overload test had 16,000 connections until `66fce34` cut it to 9,000, and gave no reason. Put back, it passed on one run and then failed, with "too many open files" **in the load generator**.
Its workers shared a pool, which opens a new connection whenever a request comes before the last one's connection is back. So 9,000 workers held 16,302 descriptors,
and 16,000 reached the machine's limit of 20,000. No failure that was printed came from the store. Each worker now has exactly one connection, and 16,000 of them hold 16,009 descriptors.

These are **debug builds**, with the machine's load average near 70, so only the failures mean much. Six nodes, not pinned to cores:

| 16,000 workers | Shared pool: served, failed | One connection each: served, refused, failed |
|---|---|---|
| Absent keys, 4 s | 19,992, 5,731 | 31,890, 3,833, 0 |
| Absent keys, 15 s | 19,993, 402,206 | 156,740, 5,149, 0 |
| 1 KB puts, 15 s | 19,991, 205,323 | 116,791, 376, 0 |

The test itself, with one core for each node, then had no failure either.

## A node that did not start

`cluster up` failed twice on a busy machine, and the logs were gone. Starting 24 clusters of nine at
once brought it back in 4 of 144, each time with "Address already in use". A port was tested, let go, and
bound seconds later, by when another cluster had tested it too. Ports are now held by a socket that never
listens, and 0 of 144 failed (1947c47). The error also quotes the log.

## Rows in segments

Segments and packs bring conditional puts of up to 4 MB, in three copies. Three replicas that each write a byte twice make the floor 6 bytes on the disk for each byte stored, and the store wrote 17.
Every copy was replicated, and to free its files the log wrote again what it still needed. `scripts/bench-store lake` has the loads.

**The machine's load average was 57 to 270 in all of these runs,** so bytes and CPU can be compared and waits cannot. One run each, on five nodes.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| The log is purged at 512 MiB, and records are decoded without copies | 199 puts of 2.25 MB on average, one copy each: MB written; ms of CPU a put | 3,466; 45 | 2,488; 33 |
| Only the first of racing puts is hashed with MD5 and replicated | The same in three copies. "Before" lacks the row above too, and had collapsed | 6,399; 177 | 2,962; 51 |
| The log, and a follower's values, leave the page cache once synced | The kernel's share for fresh pages, under `tenfold-lake`'s load | 24% | 4% |
| Requests take effect on shared ticks of up to 8 ms | µs for a 404, at 7,000 a second | 174 | 161 |
| The first, second and fourth | `storm`'s load: cores; MB/s written | 1.96; 609 | 1.01; 261 |
| | `tenfold`'s | 4.45; 1,232 | 2.15; 488 |

The third did not change the CPU of large puts alone, and the fourth is within the noise of such a machine. The ticks stay inside the 30% to 70% of a request's latency in which it takes effect.

| For the copies | |
|---|---|
| They share one staged body, named by its digest | Not built. A copy that is refused could discard what another is about to publish |
| The first to arrive wins | Not built. The quickest copy would no longer win, which changes the profile |
| **Each tells the leader when it is due, and the later ones lose on a read** | Chosen. It is only advice, so no promise rests on it |

`tenfold-lake`'s load collapsed before and after, with waits of seconds. I first blamed the disk. But the nodes' request threads ran for 2.4 s of each second and waited 20 for a core, as other work had the machine.

## An object that a crowd asks for

When `fleet` [collapsed](where-the-time-goes.md#why-the-last-were-last), callers asked for one root of 3.6 MB 1,300 times a second. A key is read at its leader, so one node sent 269 MB a second while the mean was 27.
S3 serves 5,500 such gets a second, so this was the store's own limit and not its profile's. Another node took 16 GB and was killed. We put that down to its replies, which waited for their link in a queue with no bound.

- A reply to a read that finds 48 MiB waiting on its link is now a failure, and its caller tries again.
- A node that is asked again for 256 KiB or more of one object asks the leader only which chunks the object has now, which is a linearizable read. It keeps the last 32 such pieces, since a chunk never changes.

To read from followers would have spread it over three nodes, where this spreads it over all. It has not been timed by itself.

## What a request costs

Under `tenfold-lake` at 2,000 commits a second, on a quiet machine, five nodes took 7.2 cores for 28,600 requests a second. That is 250 µs each, with 219 MB a second going to the disk.

| | % |
|---|--:|
| The request threads' own code | 51 |
| Their time in the kernel | 24 |
| Writing and syncing files and logs | 12 |
| Raft, and applying its entries | 11 |

I had guessed at wake-ups, and planned to have the threads work in ticks. But futexes and `epoll` are only 7% there. No function has over 5%, and the largest are copies, the allocator and MD5.
By crate, in a local profile, the request threads spend 11% in tokio, 10% in the allocator, 6% in s3s and 4% in each of the router, the links and the server. So nothing here is worth more than a few percent, and the way to a cheaper commit is fewer requests.

### Threads, naps and huge pages

Call graphs showed no one culprit either: s3s's parsing and signature are under a tenth. The same code is many times slower here than in a loop, which points to cold caches, since each request passes through six or seven wake-ups.
So we tried what should keep them warm. The variants of `corvid` ran side by side for 14 s, three or four on one machine of 32 cores, and each row is one run.

| | The store's cores | Those of the run beside it, unchanged |
|---|--:|--:|
| One request thread for each node, with no stealing of work | 2.42 | 3.18 |
| The same, which naps for 0.5 ms before it waits | 2.32 | 3.18 |
| Two threads | 2.66 | 2.81 |
| Four that nap | 3.02 | 2.81 |
| The program's code on huge pages | 2.83 | 2.81 |

Under `tenfold-lake` one thread that naps took 5.6 cores where four took 7.1, but appends' p99 was 420 ms and not 307, in one run each. Such a thread is busy most of the time, and hashes large bodies itself. **None of these was kept.**
A thread for each core, each with connections and links of its own, might have the gain without the limit. A build with one codegen unit and thin LTO had not ended after nine minutes, and so was not timed.
