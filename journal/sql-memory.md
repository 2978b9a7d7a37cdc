# SQL in bounded memory

**Problem.** A `MERGE` of 10 million rows was killed in 3 GB. Statements ran with no memory pool at all, and DataFusion's hash join cannot spill.
A `MERGE` of 10 rows read far more of its target than it had to.

All the times here were taken on a machine of 32 cores with a load of 30 to 100 from other work. Compare them only within a table.

## Joins

| Option | Why not, or why |
|---|---|
| Run, and on running out of memory run again with sort-merge joins | Not built. Rows may have been handed out already, and all the work up to the failure is done twice |
| `MERGE` alone works in pieces of its source | Not built. Each piece reads the target again, and no other join gains |
| A Grace join around DataFusion's own (chosen) | The left side is gathered first. If it fits, the planned join runs unchanged, with its filters for scans. If not, both sides are split on disk by hash, and each pair goes to a new DataFusion join. So the meaning of a join stays DataFusion's |

The pieces of one side share one file with no name, so a join holds few descriptors and a killed process leaves nothing. The right side passes a bitmap of the left's hashes and the range of its keys
before it is written. Neither was measured apart.

## The pool

Eleven queries (sorts, groups, windows, joins, and chains of them) on two tables of 600,000 rows of about 180 bytes, under a limit of 32 MiB, in a debug build:

| Pool | Failed, of 11 |
|---|---|
| DataFusion's greedy pool | 6 |
| DataFusion's fair pool | 3 |
| First come until half full, then shares; a sort's merge counts as one that can spill | 4 |
| The same without that guess, but a first batch and the first 16 MiB of what cannot spill are always granted, and a sort merges 8 runs at once (chosen) | 1 |

The one that is left counts the distinct values of two columns at once, which DataFusion cannot spill. We had expected fairness to be the matter. It was not: in every other failure an operator was refused memory
when it had nothing left to give back, and could only fail. So the pool may now be overdrawn by a little, and the limit is an aim and not a cap.

## What the pool does not see

With the join bounded, a merge under a limit of 600 MB still peaked at nearly 800 MB before its commit, in a bare Python process. The writer and the scans were already sized by the limit. The rest was the allocator:
glibc keeps what a thread frees for that thread, and the statement's four tasks wandered over 32 threads.

| | Peak before the commit, MB |
|---|---|
| 32 threads | 781, 795 |
| `MALLOC_ARENA_MAX=2` | 583 |
| A low threshold for `mmap` and trimming | 707 |
| 4 threads (chosen) | 673 |

A library should not set its host's allocator, so the Python package runs SQL on as many threads as the limit affords.

## A small merge

The key index was asked only about the files whose bounds allowed the keys, and the scan was then given no condition at all. So it read every *other* file whole, and with no index it read them all.
Now the other side's values go to the scan as `IN` lists too, which also serves tables without a key. The step moved from `MERGE` into the planner, so a `SELECT` that joins on a key has it as well.

## Beside DuckLake

`make bench-merge` on the `s3` profile: 10 million rows into 10 million, half of them scattered updates, with the answer checked. Two rounds each, at a load of about 50, with the store and both sides' temporary files in memory.
The peak is the whole process's, which has also loaded pyarrow and DuckDB.

| | Seconds | Processor seconds | Peak, MB | Fetched, MB |
|---|---|---|---|---|
| Ledgerline, limit 600 MB (its default in 1 GB) | 15.4, 13.8 | 19.2, 18.7 | 931, 954 | 871 |
| DuckLake, limit 3 GB | 18.0, 20.7 | 30.1, 37.8 | 4,343, 4,274 | 543 |
| Ledgerline, 10 rows, with no index built yet | 0.51, 0.43 | 0.1 | 235 | 3.0, 3.4 |
| DuckLake, 10 rows | 0.29, 0.33 | 0.3 | 282, 284 | 7.8 |

Before the change of threads, one round peaked at 1,041 MB. The margin is thin, and was not tried in a real container. Over half of the time goes to waiting for the two scans, one after the other, with little read ahead:
under a limit of 8 GB the same merge was ready to commit in 5.4 s. It fetches more than DuckLake because it reads every column of the rows that go, to describe them closely enough to spare others needless conflicts.
