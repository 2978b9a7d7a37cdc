# Memory over many tables

**Problem.** Relays and maintainers [were still growing after 30 minutes](fleet.md#thirty-minutes) over 100,000 tables.

The workload `many-tables` shows that at a small rate. A relay grew by 170 MB a minute at first, which is about 60 KB for each table that it met. It slowed only after ten minutes, when idle committers began to end.
So what it kept was limited by time alone, and followed the rate at which it met tables.

## Options

| | Why not, or why |
|---|---|
| Shorter idle times | Not built. Memory would still follow the rate, and a lake of 2,000 tables would lose its warm logs |
| A count of logs | Not built. A wide or busy table takes many times what a quiet one does |
| **A budget in bytes** | Chosen. A log at rest is weighed once, at 48 KiB and twice its MessagePack. Past 256 MiB, the one used longest ago goes, with its idle committer, and its late bookmark is written at once |

The weight is an estimate, and a log that is in use is never forgotten. The lake's list of names is held whole.

## Thirty minutes

`make bench WORKLOAD=many-tables`: 40 commits and 20 reads a second over 100,000 tables, with one relay and one maintainer. Each column is one run, and each passed its check.

| | Before | With the budget |
|---|--:|--:|
| The relay's most memory, MB | 1,925 | 381 |
| Its last third over its middle third | 1.15 | 0.995 |
| The maintainer's most memory, MB | 2,200 | 555 |
| Its last third over its middle third | 1.22 | 1.06 |
| Dollars for a million commits | 52.49 | 53.75 |
| The relay's cores | 0.37 | 0.35 |
| Appends, p50 / p99 in ms | 344 / 543 | 389 / 1,225 |

The relay was level from its second minute. The maintainer still crept up, probably by its task for each table that it has met.
Builds and tests shared the machine, at a load that reached 170 on 32 cores, so these runs do not tell how much of the longer waits the budget causes.

## A maintainer with a backlog

Eight tables each had seven files of 19 MB to merge. Under `prlimit --data` of 1 GiB a maintainer died within 2 s at every start, and with `--memory-limit 1GB` it reached 2.6 GB.
Its limits were counts: eight tables, two jobs each, and a row group for every core in each job.

Now a job is cut to fit a budget, and waits for its whole share before it reserves any file. Taking memory piece by piece, as SQL does, was not built: a job cannot spill a file that it is writing, so jobs could wait for each other for ever.

| `maintain --once`, one run each on a busy machine | Peak with `--memory-limit 1GiB` | Under `prlimit` | Processor |
|---|--:|---|--:|
| The budget alone | 1,029 MB | Died | 8.4 s |
| And four worker threads | 836 MB | Just lived | 9.0 s |
| Or mimalloc frees at once | 370 MB | Died | 12.1 s |
| **Thirteen threads in all, and it frees after 10 ms** | **439 MB** | **Lived, at 570 MB of data** | 9.7 s |

I expected the budget to be the whole fix. But the allocator kept what was freed for a second, which was twice what was in use, and a limit on data also counts each of a hundred threads' stacks and pages.
So with under 8 GiB the commands `maintain` and `compact` take both measures. The price is that files come out shorter under 3 GiB, and a sixth more processor time.

A real container was not tried: its limit is read by the same code that SQL uses. Nor were sorts, keys or long texts under this limit. The logs that a maintainer keeps and a table's dead ids are outside the budget.

## What is still kept for good

- **`State.kept`** has a position for each holder that has died. A holder may only be paused, and that position is what makes its claim fail, so to drop it would rest safety on a clock. No committer holds once there are 1,024, and each segment then costs a read of the floor.
- **A backup's rounds.** A paused copier is stopped only by finding its round's number taken, and readers find the last round by probing for a gap. So to delete any takes a floor for rounds, which earlier releases would not read. Each is one small object, and a reader fetches a logarithm of them.
