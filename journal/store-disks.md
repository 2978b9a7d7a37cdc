# The store's disks

## Two engines

Raft logs go to raft-engine, which appends all of a node's groups to one file with one sync. Objects first went
to fjall, one keyspace for each shard, with values kept apart from keys. Nothing waits for them to
sync: a log is trimmed only after they have. Large objects go through the log too, in chunks of 1 MiB.
Sending them beside the log would save a copy, but needs its own repair, cleanup and re-replication.
As first built, a byte was written three times on each replica (log, journal, value file), and a 1 GiB object
passed through with no node above 176 MiB.

## What we had wrong about fjall

| We assumed | What happens | What the store did |
|---|---|---|
| A major compaction frees deleted values | Old files stay until a later flush finds that no snapshot needs them. 30 MB of deleted objects were not freed in 120 s | Two compactions, then two more flushes. The same test now takes 8 s |
| Not syncing means not waiting | Every flush syncs the journal while holding up all writes | Syncs the journal from outside first, and flushes one shard at a time. At 2,000 puts/s of 40 KB a node's peak fell from 168-232 MiB to 75-91. The machine was too busy to show an effect on latency |
| A snapshot is cheap to keep | It holds every memtable written since (from reading the source) | Copies and scrubs use an iterator, which holds only files |
| A damaged journal fails to open | It is cut at the first bad record, even if a later journal follows, which leaves a hole (from the source, then a test) | Compares lengths before and after opening |

## No second journal

Those workarounds had one cause: fjall keeps a journal, and the Raft log already is one. The journal was a
third of all bytes written, and [its syncs were the puts' tail](store-speed.md). A profile also showed one
of fjall's two workers spinning, for 6% of the node's CPU, whenever the other was busy.

| Option | Verdict |
|---|---|
| Sync the journal little and often | Would mend the tail, and still write everything three times |
| A file for each large chunk | Deletes would be free, but each file needs its own sync |
| **fjall's own tree, lsm-tree, with nothing on top** | Chosen (f4269d8) |

We now decide when to flush, compact and free. A memtable ends only between entries, and holds the index
of its last, so a tree on disk is always the shard as of one entry. A log is trimmed only up to that. Each
kill now loses the last 2 to 8 s of every tree and replays them, so the fault tests walk the path that
only a power cut took before. The price is a change of format, and some calls that lsm-tree leaves undocumented.

Reading its recovery showed a hole that had been there under fjall too: the list of a tree's files has a
checksum, which nothing compares. A flipped count there could hide a table. We compare it ourselves, and a
test flips each byte of the list (c16272a). Sixty rounds of random damage, as below, had not found that.

## Corruption

Repairing one object from a peer was the first idea. But a bad block also breaks the compaction of its
neighbours, so the unit of repair is the shard. A replica that fails a checksum hands over its
leadership and asks for a copy, and keeps its old data until the new is whole. If the folder cannot be
opened at all, it is set aside, but only while all the other holders [show their data](bugs/H1-one-damaged-disk.md).
Otherwise one fault that hit three nodes would empty all three.

We killed a node and flipped, smeared, cut or removed one random file, 60 times. That found a crash
after repair (see `store-replication.md`), and an error that was taken for a failing disk and retried
for ever. In 60 more rounds seven had failed requests, while something else was filling the machine's
disk; six of those logged it. The seventh's seed, rerun on a disk with room, had none in 20 rounds.

## A full disk

The first design refused puts below a reserve, checked every 50 ms. On 400 MB disks with a reserve of
100 MB, 16 writers of 2 MB objects filled one node to the last byte: what is already accepted still has
to be written twice more. The node could not restart, and so could not take the deletes that would have
saved it.

Now a leader admits only a ninth of its room at a time, and memtables count as used. The same run stops
with 93 to 96 MB free, gets go on, and deletes give the space back. For a disk that something else
fills, the node keeps a ballast file once space is tight, and gives it up to restart. With `dd` filling
all three disks under load, every node was serving gets again while they were still full.

## The scrubber read the cache

The test of rot passed on 32 cores, and failed each time on two: a follower never noticed its flipped bit. The first guess was a starved scrubber, which
pauses for twenty times as long as it works. But it read keys, and the engine caches what is read, so each pass after the first saw memory and not the disk.
That cache is split by the number of cores, which would explain the rest: on 32, a share is too small for the test's values.

Now the scrubber first hashes each file, and compares that with the checksum that the engine notes and never uses. That also covers bytes that no read looks at.
It still reads the keys afterwards, for the chunks' own checksums, so a pass reads everything twice.

## One slow disk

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
| Before, at `b37665f` | 285 to 313 | 165, 22, 33, 71, 6, 5, in spans of 5 s | 28 s |
| With this, as first built | 281 to 313 | 277 to 322, and 299 of 300 over the run | 2.0 s |

These runs have not been repeated on the present code, nor with the limit of a second. That gap is the finding out: three slow syncs, and the next half-second check. The copying, half a minute later, cost a gap of 0.8 s, and a p99 of 1.5 s in that span. Between and afterwards the p99 of a span was 250 to 670 ms, and before the cap 310 to 470.
