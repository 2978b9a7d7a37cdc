# One home for a subscriber's place

**Problem.** A place was the later of a record in the followed table and an offset in an output. Each way of saving compared only one, and neither said which commit its number meant.
[R20](../spec/format.md#writing) has the rules that replace this.

Only the last option was built.

| Option | |
|---|---|
| The record alone, moved by a part of each transaction | Every commit of the followed table would wait for its subscribers' verdicts |
| A new kind of entry, behind a writer feature | The first save would shut every older writer and relay out of the output |
| Create the offset by a commit of its own, so that removing it fences everyone | The output would get a version that belongs to no write |
| **The record says where the place moves. That home is shut before the place leaves** | Stored places stay as they are, and the new fields are optional |

An unsubscribe shuts a live output by a commit. A dropped one takes no commit, so the committer refuses a move that was prepared before the drop.
The reverse race is a process that saw the drop, and takes the place away after the undrop. Whoever uses the output again first renews the record, which refuses that.

## An output that holds nothing yet

The record names its output before the first commit there, and that commit may fail. A purge went by the output's offsets, and so missed such a record. Only the last option was built.

| Option | |
|---|---|
| Mark the record as unused until its first commit | A crash before the mark is cleared, and then damage to the output, would repeat a batch |
| Have each purge read every table | The requests would grow as drops times tables |
| Leave an object that says the purge handed back all places | A backup has nothing of a purged table |
| **Claim a writer's name in the output first** | It makes no version, and every release keeps it |

A process may pause between its claim and its record for as long as a purge takes. So the purge first sends the followed table a notice, which refuses that record.

## What it costs

The first build read both heads before each save. Whole heads come from the bucket, so each subscriber would have fetched every segment of its source.
A steady subscriber now takes two glances at once, which a relay answers: in simulated time it made no get in 40 saves, on each of six seeds. Without a relay each glance reads a log. Latency was not measured.

## What is left

An older committer makes none of the new refusals. The reads before each save then still fence a stale process, unless it pauses between them and its commit.
A subscriber of an older release is fenced by the offset alone, so its plain `done()` is not.
