# Committers look again for their segments, and a repair closes gaps

**The problem.** A running committer [went on acknowledging commits](bugs/commits-on-a-lost-segment.md) after the bucket had lost one of its segments. That made a lost end, which a repair mends, into a gap, which it refused.

## When to look

Rounds were counted in simulated time, with two relays and 40 ms for every request.

| Option | Outcome |
|---|---|
| Look beside the claim | Not built. It adds no round, but the claim lands on the lost segment, so the loss becomes a gap and the commit's outcome is unknown |
| Look for the last four segments, and for those since the last look | Built first. At one commit a second it never looks for a segment that is 6 s old, though every new reader needs it |
| **Look for all since the newest checkpoint: first after a rest, and otherwise meanwhile** | Chosen |

| Commit | Rounds before | Rounds now |
|---|---|---|
| An append within 4 s of the last | 1 | 1 |
| An append after a longer rest | 1 | 2 |
| A transaction within 0.4 s of the last | 2 | 2 |
| A transaction after 1 s | 2 | 3 |
| A transaction after 20 s, on tables of both relays | 2 | 4 |

A transaction looks at the lake log before it places a part, since a part that can get no verdict would hold up its table.

## Closing a gap

A filler with the lost segment's id is enough to make a table's log readable, and was built first. But the later commits then have other row ids than they have in a backup, or in the memory of a process that still runs.
Either would follow on, and a delete would hit the wrong rows. So the later segments get new ids. Half of each id stays, so that a repair which stopped halfway can still check the chain.

## What it leaves

- A gap is refused if anything but appends follows it. A delete, an upsert or a compaction names row ids, and nothing says how many the lost commits took.
- A committer does not look for segments before the newest checkpoint. A scan that needs a file which one of them carried fails, and so does `verify`.
- A process that is looking at six logs already looks only for the last segment of any other, until its next look.
