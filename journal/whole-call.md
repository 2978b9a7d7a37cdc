# The whole call, the whole bill, and changes by key

[The runner](benchmark.md) started its clock after the upload, left data files out of its bill, expired nothing in its headline runs, and only printed a missed limit.
Its merges took ranges of keys, which bounds prune well, so it never showed what scattered keys cost. Each choice could be defended, and together they flattered us.

The runs below are small ones of a debug build on a crowded machine. They show behaviour, so only counts are given.

## Two waits from one call

| Way | Verdict |
|---|---|
| Time `stage` and then `commit` | Not built. It is today's `append`, but it would miss any design that saves rows and commit in one request |
| Have `append` report when its upload ended | Not built. The code that is timed would be timing itself |
| Call `append`, and note at the writer's bucket when its last Parquet file arrived | Chosen. If a call uploads nothing, its two waits are equal |

The price is that uploads smear a burst before it reaches the log, which early uploads had avoided. That is what a user's burst does too.

A stream now makes one call at a time, upload included. One that falls behind never begins its later commits, and they would have vanished from the figures.
So it writes down its whole schedule first. In a run that collapsed, 4,973 of 4,988 commits were counted as endless, where there were only 40 writers to hold one each.

The bill used to be divided by the compactions' commits too. It is now for each million of the writers' own.

## Expiry within a minute

| Way | Verdict |
|---|---|
| A retention of seconds | Kept for `changes` and the soaks. In `storm` it would trim away the million commits and last month's versions, and so make the run easier |
| A retention as long as the history | Not built. A million commits in 35 days expire at one in 3 s, where a steady table expires 300 a second |
| The same, with the oldest commits dated at the run's own rate | Chosen. A run that made 1,223 commits expired 1,212 versions, and cleanup deleted 1,369 files |

Nobody knows how long loading will take, so the retention is set by a commit just before the start. The weakness is that the expiring data files never existed.
Real ones go in `changes`.

There the run's own log is trimmed, and a commit that landed without an acknowledgement could no longer be told from a compaction. The observer now copies each version's tag out of the log as it goes.

## Comparing every row

A digest for each block of keys served while commits wrote whole blocks. With scattered keys, the audit needs each key's last writer.

| Way | Verdict |
|---|---|
| Record the keys, and replay them into a map | Not built. Half an hour writes about 110 million keys |
| One digest of the final table | Not built. It still needs each key's last writer, and cannot name a wrong row |
| Number the keys, record each commit's seed, and replay into an array, a slice at a time | Chosen. Four bytes a key, and 256 MB at most. A check of 100 million rows took two slices |

A wrong row that a later commit replaces would escape a check of the final table. So the replay also keeps a running digest, and each timed scan must match that of its version.

The version of a commit that was never acknowledged is found from the tag in its file's bounds. So a commit's first key is never a delete.

The first collapse grew by 140 MB for each writer, on 3 million rows. Four hundred of those could take the machine down before the check, so writers now give up when 5% of its memory is left.
