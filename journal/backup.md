# A backup that is a lake whenever it is killed

A backup needed every writer stopped. The hard part of a running copy is not the bytes. A reader takes each log up to its first 404, so every segment shows as soon as it lands, and a kill between two of them can leave half a transaction.
[spec/backup.md](../spec/backup.md) has the rules.

## Moving many logs on at once

Only the last of these was built here. The one before it was an earlier, unfinished attempt.

| Option | |
|---|---|
| Copy segments one by one, in the order of their causes | A hot log is already written at one put after another, so the copy could never catch up |
| Put each log's later segments first, and its next one last | That is one log at a time, and a kill leaves segments past a gap |
| Copy a pinned snapshot | It has no history and no writers' places, and must write to the lake |
| Segments at their own keys, each naming its round | Every lake's bucket gains a layer, and each failed round leaves objects in the way of the next |
| **Stage segments elsewhere, save them with one put, and then put them in place** | Each segment is written twice. But a failed round leaves nothing in any log, a late put is harmless, and between rounds the copy is a plain lake |

The flag that tells a process to look for rounds rides in the bookmark, which every read of a head fetches anyway.

The copier pins nothing, so a dead one cannot hold back erasure, and read-only credentials do. In return it must expect cleanup to overtake it. Each log first catches up alone, and only a short second pass depends on the cut.

## What the tests found

- A floor that was not yet in place was offered under every number, so readers probed floors for ever.
- The read that discovered the flag had already passed over staged segments. It is now made again.
- A purged table was erased after its round, and `verify` refused the copy in between. It now goes in the round.
- At 100 requests a second and a kill every 20 s, a batch of 1,000 segments was never all in place. Batches are now of 256.
- A folder refuses a segment that comes before its parent, which no bucket in memory does.
- [Open parts](open-parts.md) let a verdict land before its part is closed. A reader of such a cut closed the part by a write, and so ended the backup. To treat the part as closed would have given it a version that the next round changes.
  So the copier looks for a cut without one. By estimate it fails at thousands of transactions a second over dozens of tables with lone writes, which was not measured.

## Under `corvid`

[bench/backup.py](../bench/backup.py) runs it on 2,000 tables with no loaded history, beside a copier to a second store. All ran on one busy machine of 32 cores, with both stores' folders in memory.
These are the p99s in ms of two runs each of 45 s, in turn, with the first copy made during the run at the default rates.

| | No backup | With one |
|---|---|---|
| Appends | 165, 196 | 173, 167 |
| Warm appends | 135, 134 | 147, 132 |
| Transactions | 213, 269 | 246, 218 |

Any cost is less than the spread between runs. The first copy, of about 9,000 objects and 500 MB, took most of each run. How far a follower lags after that was not measured.

In a run of 70 s with a retention of 50 s, the copier was killed at random, at ten times the default rate of requests. The copies that six kills left were of two different rounds, and tore none of the 786 transactions that history still showed.
The last passed `verify`. That takes 2,000 tables one by one, for most of a minute, so the others were not verified.
