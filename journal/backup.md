# A backup that is a lake whenever it is killed

A backup needed every writer stopped. The hard part of a running copy is not the bytes. A reader of the copy takes each log up to its first 404, so every segment that lands is visible at once, and a kill between two of them can leave half a transaction.

## Making many logs advance at once

These were reasoned about. Only the last was built.

| Option | |
|---|---|
| Copy segments one after another, in causal order | Needs no change of format. But the source already writes a hot log at one put after another, so the copy could never catch up |
| Put each log's later segments first, and its next one last | One log at a time, so not across tables. A kill leaves segments past a gap, which a writer on the copy would run into |
| Replay commits into logs of the copy's own, as parts of one transaction a round | Sound by the existing rules. But it needs a second committer, and a translation of positions, checkpoints, pins, carried files and the times of names, which every later feature would have to extend |
| One object that holds the cut, read by every process that opens a lake | A request more for every cold read of every lake, and a step of promotion that a late put could spoil |
| **Objects that name their round, and one put-if-absent that decides the round** | Only a process that meets such an object asks about it. It is Percolator's primary lock, in a layer under everything else |

A round that dies leaves objects in the way. Overwriting or deleting them is unsafe, as a put of the dead process may still land. So the key's content moves to the key with a `+` after it.
The same rule lets a writer take over the copy with no promotion: it makes the round void and goes on.

One trap: a round that leaps to a floor need not touch the position after the copy's head. A writer could commit there, be acknowledged, and then be buried by the floor. So the round stages a blank there.

## What the first version got wrong

It staged each run of segments as it read it. The test of kills, with cleanup every second and a retention of 10 s, then published only 4 cuts in 16 lives. Each failed round added a detour to every key that it had staged, and each detour cost
a put and several gets, so the lake log's step grew from 0.2 s to 4.0 s of simulated time. It also went by floors that were one pass old, so cleanup kept overtaking it. And two followers made each other's rounds void for a minute on end.

Now a round gathers everything before it stages anything, a known detour costs one get, each log is gathered straight after its head is read, and a backup that loses a round waits about one period. The same test passes unchanged.

## How far behind

`examples/lag.rs` has 2,000 tables and 300 commits a second of 25 KB, one in twenty a transaction, in simulated time on the `s3` profile. Over 40 s a follower was 3.3 to 4.9 s behind just after a round, and 6.0 to 7.6 s just before one.
One second of that is the margin for clocks. It made 144,314 GETs of the source, most of them to learn that a table had not changed, and 11,230 puts and 26,089 GETs of the copy. Asking a relay which tables have news would save most of the former, and was not tried.
The example has no merges, compactions or cleanup, and the processor takes no time in it. The real `corvid` workload was not run.

## Deleting from the copy

Mirroring the source's listing would copy an accident: an object lost there would be deleted here. Running cleanup on the copy would append to its logs. So the copy runs only cleanup's deleting steps, behind the fences that its logs already hold, and never looks for orphans.
