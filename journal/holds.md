# Skipping the floor read, without a clock

**Problem.** R1 puts a get after every put: a writer that was paused may have re-created a position that cleanup had deleted. Even
sent three times over, that get was a fifth of a typical commit's wait, and a transaction pays it twice while a table waits behind it.

**Options.**
1. *A lease:* cleanup waits some time between publishing a floor and deleting, and a writer skips the read if its last was recent.
   That rests safety on clocks, and a suspended machine's steady clock stands still. Not built.
2. *Never delete a position,* only empty it. That leaves 100 million objects a month on a hot table. Not built.
3. *Keep only the positions that somebody might still claim blindly.* A committer says in its segment that it holds the next position.
   If another process takes that position, cleanup leaves it in place until the holder has written again. So the holder's put can only
   succeed on a position that was never written, or was written by that very put.

**Figures.** `examples/waits.rs`: the shipped code in simulated time, `s3` profile, 400 writers, 300 commits/s. p50 / p99 in ms.

| | with the floor read (c0b6897) | with holds (e7cfe30) |
|---|---|---|
| one table, one relay | 67 / 133 | 52 / 117 |
| 2,000 tables, 5% transactions: the hottest table | 83 / 179 | 65 / 146 |
| the same: transactions | 130 / 213 | 102 / 187 |
| one writer, no relay | 64 / 137 | 42 / 113 |

One run each. The left column was taken a few commits before the one named, between which the relay's path did not change. The right
leaves out the first four seconds, which were no worse.

**Chosen:** 3. Its cost is one segment left behind, for good, for each table that a process held when it died. A relay asks to
hold at once, and a plain writer only after three wins in a row. Plain writers stop asking when a table keeps 32 such positions,
and relays at 1,024; commits then pay the floor read again.

**Traps.** Only the first claim of the held position may skip the read: an earlier claim by the same process may have landed
and been trimmed, and is not kept. The holder is the process and not its committer, or every idle minute would leave an object behind.
And a committer that finds its own segment under the floor used to delete it as a stray, which would have deleted a kept position.
