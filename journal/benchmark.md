# The benchmark runner

The runner has to put Corvid's load on one machine without measuring itself, and must not be able to
flatter the system. [bench/README.md](../bench/README.md) says what it does; this is why.

The figures here were taken while compilers kept all 32 cores busy, so they show causes, not speed.

## A million commits of history

At the real pace they take 56 minutes. Three ways to get them sooner:

| Way | Verdict |
|---|---|
| Commit to the store in batches of a thousand | Not built. Segments 60 times the usual size make last month's reads either far dearer, or with a checkpoint after each, far cheaper than they would be. |
| Write segments and checkpoints by hand | Not built. It is a second writer, which could drift from the first. |
| Run the shipped committer on a bucket in memory, then copy the objects | Chosen. For `corvid`: 24 to 27 s to write, and 11 to 22 s to copy 139,000 objects. |

The third also gives real dates for free, as the clock is passed in: it jumps 50 minutes between
spells, and the committer just takes the store's time again. Because the shape is plain arithmetic,
the checker knows the exact version and row count that a month-old or pinned read must see.
The price is that the history's data files do not exist.

## Where a wait begins

If each upload began at its commit's time, the store's latency would smear a burst of 100 commits
over 150 ms, which is kinder than the burst we mean. So uploads start a second early. But an upload
also warms the way to the relay, and a second of that would hide every cold start. So a writer's
first upload to each table does not start early, and is reported with opening and uploading included.

A stream commits one at a time. With Poisson arrivals, one commit in twenty would then queue behind
its own writer's last even at 70 ms, and the p99 would describe the generator. Streams are periodic
with jitter instead, as real ones are; 400 of them add up to nearly Poisson arrivals.

## No warm-up

All writers start cold within one period, which is a retry storm of its own. It stays in the judged
figures, and `after_start` shows the rest beside them. That paid at once. In the first `storm`, of
12 s, writers made $8 of a $9.50 bill though the relay did all the committing: each replayed the
table's tail just to learn its schema. They now ask the relay.

## Checking from the rows

Comparing commit ids would show that the log holds what was acknowledged, but not that the rows do.
Each row carries its commit's tag, and values that follow from its key and that tag. The bounds of
the tag column then say whose commit each version is, even when its writer was killed before it
heard, and a scan can be compared with the records block by block, in little memory.

## Blows

The driver cannot know which writer is sweeping, or is between a transaction's parts and its verdict.
So writers and relays read the faults from the workload and strike themselves. That also works across
machines with no channel between them.

## What went wrong

- The first full `corvid` killed the store. Short of CPU, it fell behind; hedges and re-sends then
  opened 155,000 sockets in 11 s, and nodes that could not open a file stopped. A node now keeps
  descriptors back from clients (`idle_clients_cannot_take_all_of_a_nodes_descriptors`).
- The wrong guess was that the history's length caused it, since 20,000 commits ran and a million
  did not. The CPU figures of the next such run showed it had got about 4 cores. Every run prints them.
- Half of a short run's commits are a writer's first to their table, and each lookup by name caught
  up on the lake log. For a while streams read the names only once (098ba08), which made `corvid`
  easier. Lookups have since become cheap, and streams again open each table as a user would.
- The first cleanup of the lake's log visits every table. With 20,000 it was unfinished after 20 s,
  which a lake in daily use would never see. The history now ends with that cleanup.

## Figures that could only look good

A reading of the report by someone who had not written it found these. None is known to have changed a published figure, but nobody has recomputed them.

| It was | Now |
|---|---|
| A compaction that was refused, for whatever reason, counted as a real conflict. So only an outright error could break the limit of 1% | Every lost one counts, real conflicts too |
| A limit with no figure, through a misspelling or an observer that timed out, passed in silence | It is listed as unmeasured, and a blow that was never dealt is a miss |
| A stall that began before the first commit had no length | It runs from the blow |
| The streams of the scale trials dropped their overdue commits when told to stop, and a window with none showed 0 ms | They make them, and it shows null |
| A timed plan was never looked at | It must find a file |
