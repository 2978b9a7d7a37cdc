# Going on after a log has lost its last segments

**The problem.** The error for a lost segment told its reader to delete the log's hint, bookmark and witnesses. The log then went on, and gave its positions again.
If it was the lake log, a transaction stayed in the tables that had noted its verdict and was aborted in the others, new tables lost their names, and transactions were refused until the log had grown as long again ([D28](bugs/D28-lost-segments.md)).

## Options

| Option | Outcome |
|---|---|
| Readers and committers look in a part's other tables | [Built before](bugs/D28-lost-segments.md#the-attempt-on-half-a-transaction). It costs requests in a sound lake, and the next append undoes it |
| A note names its verdict's segment | Not built. A note already names its request, which tells a lost verdict from a later one as surely. Either way the check is one get, and the request needs no change of format, and works on old notes |
| Write the lost verdicts into the lake log again | Not built. Replay takes the lake's time from its last verdict, so an old one would put that back, in 0.1.0 too. It would also have a new position, and a cut between the two would hold half of the transaction |
| **Copy the note to the tables that lack it** | Chosen. Every table then has the same time and position. The lake log needs only to be as long again, and to get back its changes of names |

## What a repair does

`crates/cleanup/src/repair` takes these steps, and each first looks whether it is needed.

1. It deletes what tells of each table's lost segments. It refuses a gap, since later segments would be lost with it.
2. It copies notes. The lake log is still refused then, so nobody can abort a part first.
3. It lets the lake log go on, and fills it with empty segments up to the last position that a table speaks of.
4. It gives the lake the creations, renames and drops that tables have noted, at their old times unless the lake has gone past those.
5. If the lake went on unrepaired and aborted a part of a saved transaction, it commits that part anew, checked for conflicts with all since. An idempotency key keeps a second repair from doing so again.
6. It pins again a version whose table lost only the pin.

It writes only records that 0.1.0 knows, so it needs no feature.

## What it leaves

- A part that was lost with its table's log is gone. To take the transaction out of its other tables would lose rows, so the repair names it and leaves that choice to the user.
- A transaction that no table had noted is in none of them. Its parts do not say whether it was saved or withdrawn.
- It reads notes only as far back as the tables' logs are retained.
- The name of a pin, or a namespace, that only the lake log had does not come back.

A repair replays all that is left of each table's log, at most five times, and reads no data file.

## What a gap held

| Option | Outcome |
|---|---|
| Append the files that a later checkpoint lists | Built, and removed. Each test found another thing that it tore: a commit, a transaction, a writer's sequence, a request's outcome |
| Refuse every gap | A running committer may confirm commits for five seconds after a loss, and those would be lost too |
| **Take the lost commits out whole, and refuse until the user names whatever else differs** | Chosen. The difference is computed, from the later checkpoint and a replay without the lost segments |
