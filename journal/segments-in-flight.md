# Several segments in flight: modelled, and not built

**Problem.** A log takes one segment at a time, so on the busiest tables a commit waits for its pack, for the segment under way, and for its own. A queueing model gives a warm p99 of 82 ms at 3,000 commits a second if a segment may begin every 15 ms, where packs give 152.

Each segment would name its parent. One is *live* if that is the last live segment before it, and otherwise *void*. A reader skips void ones, and the log ends at its first empty position, whatever lies past that.

## The search

The commit "Model several segments in flight" has it, and the next takes it out again, since nothing that ships follows it. Two writers claim on top of what they have read, with any number of claims in flight.
Those land in any order and at any time, even once given up or into a trimmed position. A reader reads beside them.

| Search | | States |
|---|---|--:|
| `flights/trimming` | 3 and 2 claims, trims and holds | 1,971,875 |
| `flights/losses` | 2 claims each, and a lost segment | 37,416 |

Neither breaks a promise, and one does without each of these rules.

| Rule | Without it |
|---|---|
| A segment is answered only once all that its committer sent before it have won | A segment past a hole is answered, and may turn out void |
| **A floor read confirms nothing unless the floor lies under all that is unconfirmed.** Today it need only lie under the tip | A false segment in a trimmed position makes the true ones after it look void. A committer then builds on it past the floor, and is believed |
| Cleanup leaves the position after a holder's last live segment, whatever lies there | A holder wins a trimmed position. One position is enough, however many are in flight, since the rest are answered only after it |
| **A receipt also covers the void segments before its first** | The loss of a void segment is a hole, at which a reader ends before it meets the receipt of what was answered |

The two in bold were not in the design. The first undoes the argument of R1, that whatever is built on a false segment is false too, so every reader must change with it.

## What is left

- The search has no loss together with a trim, no runs, bookmarks or `checked`, and one receipt for each segment. Its reads of a log are atomic.
- A promise of [a place to an open part](closing-parts.md) would have to wait for every claim in flight that passes it. `Openings` forgets those at each win, which is right only with one in flight.
- Verdicts, pins and carried files name positions, and repair and backup take every position for live.
- A probe past the end may find a segment beyond a hole, so that no longer shows a loss. Cleanup's listing must allow for as many as may be in flight.
