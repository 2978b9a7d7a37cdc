# The store's disks

## Two engines

Raft logs go to raft-engine, which appends all of a node's groups to one file with one sync. Objects go
to fjall, one keyspace for each shard, with values kept apart from keys. Nothing waits for fjall to
sync: a log is trimmed only after it has. Large objects go through the log too, in chunks of 1 MiB.
Sending them beside the log would save a copy, but needs its own repair, cleanup and re-replication.
As built, a byte is written three times on each replica (log, journal, value file), and a 1 GiB object
passed through with no node above 176 MiB.

## What we had wrong about fjall

| We assumed | What happens | What the store does |
|---|---|---|
| A major compaction frees deleted values | Old files stay until a later flush finds that no snapshot needs them. 30 MB of deleted objects were not freed in 120 s | Two compactions, then two more flushes. The same test now takes 8 s |
| Not syncing means not waiting | Every flush syncs the journal while holding up all writes | Syncs the journal from outside first, and flushes one shard at a time. At 2,000 puts/s of 40 KB a node's peak fell from 168-232 MiB to 75-91. The machine was too busy to show an effect on latency |
| A snapshot is cheap to keep | It holds every memtable written since (from reading the source) | Copies and scrubs use an iterator, which holds only files |
| A damaged journal fails to open | It is cut at the first bad record, even if a later journal follows, which leaves a hole (from the source, then a test) | Compares lengths before and after opening |

## Corruption

Repairing one object from a peer was the first idea. But a bad block also breaks the compaction of its
neighbours, so the unit of repair is the shard. A replica that fails a checksum hands over its
leadership and asks for a copy, and keeps its old data until the new is whole. If the folder cannot be
opened at all, it is set aside, but only while all the other holders say that they are healthy.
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
