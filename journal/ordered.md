# Snapshots in order, and names that have a past

## The problem

A snapshot read the lake log and then each table once. That kept transactions whole, but plain commits had no order between tables.
An outside check appended to `a`, waited for the answer, and appended to `z`. On 202 tables, 13 of 110 snapshots held the second write without the first.
The same check found two serializable readers that each saw one of two writes and not the other, and a read at a past time that gave other rows after a swap of names.

None of our checks could have noticed. Each judged a table against its own log, and related tables only through transactions.

Three things had to stay. A read sees what was acknowledged before it, whatever the clocks say. A commit makes no further request. A reader only gets.

## Snapshots

`testing/scenarios/examples/snapshots.rs` takes 20 snapshots of a whole lake from a warm reader, in simulated time with S3's latencies and no hedging.
Each writer appends to two tables in turn, without rest. Figures are the median and the most.

| Design | Tables, writers | Out of order | Refused | Rounds | ms | Requests |
|---|---|--:|--:|--:|--:|--:|
| Read once (the mutant `r10-snapshot-reads-once`) | 3, 1 | 1 | 0 | 1, 1 | 146, 208 | 28, 38 |
| | 200, 20 | 20 | 0 | 1, 1 | 524, 692 | 1,186, 1,299 |
| Read until no table has moved (`c819ffa`) | 3, 1 | 0 | 16 | 14, 14 | 17,696, 17,970 | 287, 464 |
| **Cut at one time** | 3, 1 | 0 | 0 | 2, 3 | 232, 330 | 40, 52 |
| | 200, 0 | 0 | 0 | 1, 1 | 425, 517 | 603, 603 |
| | 200, 20 | 0 | 0 | 3, 4 | 1,336, 1,578 | 2,754, 3,255 |
| | the same, one clock 50 ms fast | 0 | 0 | 3, 4 | 1,305, 1,701 | 2,740, 3,308 |
| | the same, 900 ms fast | 0 | 0 | 5, 5 | 2,187, 2,405 | 4,379, 4,646 |

**Reading until no table has moved** is the double collect of the shared-memory literature. It needs no clock and no change to a commit, and its answer was true at one instant.
But one writer was enough to starve it. Its run with 20 writers had not ended after 280 s of real time. The literature's cure is that writers take snapshots for readers, which would slow commits.

**Causal marks** were only reasoned about. A commit would name the versions that its writer had seen, and a reader would close its snapshot over them in two rounds, with no clock.
In full that is an entry for each table that a writer has read, in every commit. As a difference from the writer's last commit it is small, but then the reader must follow chains through tables that it did not ask for.
And marks know nothing of two jobs that a scheduler runs one after the other, which is the usual way for one write to follow another.

**A cut by the reader's clock** needs one round, but misses an acknowledged commit whose committer's clock was fast. The model shows that in 5 steps.

**Chosen: a cut at the newest commit that the first round finds.** It is fresh because that round began after the call. Later rounds only fill in what is dated up to the cut, so a busy table drops out
as soon as it has one later commit. A table that the process had already seen as it is counts as read before, so a quiet lake still takes one round.
We first expected two rounds to do: the second finds whatever came before the commits of the first. But it also finds new commits under the cut, whose own predecessors it may miss (8 steps in the model).

The price is in the table: a wide snapshot of a busy lake takes 2.5 times as long and 2.3 times the requests, and waits out any lead of one committer's clock over the others.
Pauses that double keep that wait to a few rounds. After 14 the snapshot is refused.

A transaction's parts share one time, so the cut keeps them together too. A snapshot therefore no longer reads the lake log first, nor at all if its tables vouch for their names.

## What a commit carries

Order within one process should not rest on clocks, so a write carries the newest commit time that its process has seen, and is dated after it: a hybrid logical clock.
Such a clock spreads a wrong time to all who hear of it. Three things limit that here:

- A process passes on only times that it found in a log, and never its own clock's.
- The time goes on the commit and not on its segment. Fences, reservations and the test of a request's stamp go by segments, and do not feel it.
- A committer refuses a write that must follow a time an hour ahead of its log's. [At first it ignored such a time](bugs/B11-order-between-processes.md), so that one misdated table would not stop its readers from writing elsewhere, but that broke the promise.

That time was first kept for each handle, and [the outside check](meddling.md) found writes out of order between the handles of one process. It is now kept for each address, for as long as the process lives, since a job may
close one handle before it opens the next. One time for all lakes would need no table and no lock, but one lake that was dated far ahead would then void the promise for every other.
Python takes the lock with the GIL held, so a forked child finds it free, and inherits what its parent had seen.

A rename takes no version, and its writer was told only the table's last commit. It is now told the rename's own time, or its next write could be dated before it.

## Serializable readers

A cut does not make two readers agree. Let B be dated, then A be dated and land, then B land. One snapshot can hold A alone, and a later one, cut at B's time, B alone. Neither write came before the other, so the promise for snapshots is kept.

A transaction also reads each table only when it first uses it, when it is too late to choose a cut that is fresh. So one that is serializable and writes nothing, which used to commit without a look,
now checks that all it read still holds. That is the double collect, with a `ConflictError` in place of another round. It logs nothing. It also refuses a reader whose tables changed only after its last read, which a check at each read could spare at the cost of more requests.
A transaction that is only write-serializable gets neither promise for its reads, though [a SQL write has the effect of one snapshot](bugs/D7-write-from-two-moments.md).

## Names

The catalog knew only today's names, and a dropped table could not be read though its files were kept. It now notes when each name was taken and given up.

- **Keeping only renames and drops, and undoing them,** is smaller. But a table that was created later then has to prove that from its own log, which may be trimmed, so a young table would make an old snapshot expire.
- **Forgetting a name when its table is purged** bounds the list neatly, and lets the name fall to its next holder without a word. So names outlast the purge, and what has been forgotten is `ExpiredError`.
- **A handle** stays with its table through renames. But `lake.table("rates").scan(as_of=t)` must not change after a swap, so at a time when another table had the name it reads that table. After a plain rename it reads its own.

Only a table that was renamed after the time asked for costs a read of the lake log.

The simulation found one fault in this: a drop that landed between the reads of the lake and of the table was reported as expiry.
