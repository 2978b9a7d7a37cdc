# A transaction is two rounds, and thousands may be under way

A warm transaction of two tables took 11 round trips. A relay coordinated only 128 at once, and so about 1,000 a second, because each proposal listed every undecided part ahead of it.
With the cap raised to 1,024, two tables took 179 a second.

The figures in real time are single runs on a machine that other work kept full. They show collapses and their cures, and no more.

## The writer

Seven of the rounds were reads: the lake's head for the names, and then each table's head for its columns, one table after another.

**Columns.** A lone write goes by the last definition that its process has seen, and is made again if the commit is refused. A transaction's small writes now do the same.
They keep a copy of their rows, since a caller may fill its arrays again before the commit. A write of over 4 MiB reads the definition first. With open tables, nothing is read before the commit.

Two first tries were wrong. To make the writes again by the latest columns misplaced values if a name was reused in the middle of the transaction, so they go by the columns of the time of the call.
And to do so whenever the definition had changed failed on a mere rename, so it is done only if the files would be misread. The writer's clock picks that time. If it is behind by more than a commit takes, a write
that follows the reuse of a name is refused once.

**Names.** We did not remember names and have the committer check them. A missing table would then be an error at the commit, SQL plans by the columns before it has any rows, and an older committer would drop the check.
So a name costs one lookup. Those that went together in the handle's last transaction, and those of a script's inserts, are looked up at once. A transaction by name is thus three rounds.
Once it reads, its names are held against the lake's at one instant.

## The coordinator

A part names a recent position of the lake log, and after five idle seconds that took a read. A process that holds the lake log now uses the one that it has. In simulated time 2 tables and 16 both take two puts, after a pause too.
Notes were never waited for. They still get a segment of their own after half a second, since until then every reader of that table must ask the lake log.

## Brief proposals

A ticket names the last undecided part ahead, and a commit verdict on that part vouches for the rest (R5). After any other ending the coordinator proposes again with the whole list. That takes one step however many were aborted,
and needs no new request. The lake log has no features, so a brief list also names its own part: an older committer takes that for a cycle, and aborts it. A new field would have been dropped without a sign.

Each waiting proposal watches one part, and cycles are looked for once in a segment, in linear time.

| `scale flood --parts 2`, one relay of four threads, no rows | Before, with six threads | Brief, and in order |
|---|--:|--:|
| Two tables | 776 a second | 3,989, on 2.2 cores |
| 50 tables | 1,039 | 6,011, on 4 cores |

The profile is then flat. Its largest part, about a fifth on two tables, was a set that was built for each pair of queued changes. That is gone, but a part is still compared with all of its table's queue.

## What the cap had been hiding

| Collapse | Cure | Before; after |
|---|---|---|
| Calls overtake each other, and packs land in any order, so even one coordinator's transactions wait in cycles | Each part names the one that was sent before it, and waits up to 0.4 s for that | `transactions-pair` saved 1.5 a second; 1,300, until the store stalled |
| Two relays that had each taken transactions retried them side by side | After an abort a relay offers the transaction to the lake log's | Longest wait after half a second of that, in simulated time: 12 s; 2.8 s |
| Brief lists show one cycle at a time | A second attempt has whole lists, if no more than 512 are under way | With the turns below: 5.5 s; 3.1 s |
| On a slow store parts were taken for dead, and their rows were sent again | The turns grow from 128 to 4,096 while transactions end within 0.6 s, and shrink when they do not | With 2,048 fixed turns and puts of over a second, `transactions-pair` left 99% unsaved; all were saved, with a median wait of 8 s |

It gained nothing to have a coordinator abort its own waiting proposals after 0.9 s (5.5 s; 5.9 s). Whole lists for everything within 2 s of an abort gave 3.4 s, and needed more state.

## Not shown

Neither `transactions` nor `transactions-pair` has met its limits. Their rows come to 150 and 75 MB a second before the store's three copies, and in every run the machine was full.
In the last, with about four cores to itself and puts of up to a second, `transactions` still saved almost nothing. Whether that is the store's limit or another collapse needs a quiet machine.
