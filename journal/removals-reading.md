# What each short cut of reading buys

**Problem.** Reading had gathered a short cut for each complaint, and nobody knew which still paid. Each was switched off in turn (`3770f94`, where `OFF=name` does it).

The example `reads` runs the shipped code in simulated time, on the `s3` profile, in a lake of 500 tables with a relay. Its tables are *busy* (50 writers and two streams of transactions),
*uneven* (a writer who pauses about 250 ms, so it gets a summary only now and then), *slow* (a commit a second), *idle* (once busy) and *young* (three commits).
Figures are means, with the short cut and then without, of 100 reads on each of two seeds; a * marks one seed. To *follow* is to open a log whole, as a committer does.

## One object in place of two

Each log had a hint, which named a checkpoint, and [a summary](gists.md). A cold reader fetched both and had to judge which was newer.

| Option | |
|---|---|
| No hint, only summaries | Following a busy log went from 114 ms and 53 requests to 613 and 258, and a cold read of a slow one from 113 and 39 to 330 and 130 |
| One frame with both | Not built. A committer would download up to 2 MB to learn one name |
| **The hint, padded to 256 bytes, and then the summary** | Chosen. A committer asks for that range. In the prototype* a cold read of a slow table went from 115 ms to 103, and a first commit to a busy one from 260 to 240 |

The prototype sent two copies of the whole object, which doubled the summary's bytes, so the final form hedges only when slow, as the summary's get always did.
A checkpoint's hint would wipe out the summary until the next, so on a busy log it now brings one.

Erasure got simpler. Cleanup used to read the summary's date and delete it if stale, with a rule for dates in the future. Now every sweep writes a hint without one.
That costs a put for each sweep that raises no floor, and a busy log's readers go by the root for up to four positions.

## Removed

| Short cut | What it bought |
|---|---|
| Reading from an older checkpoint that was cached | For a reader who polls a busy table five times a second, 124 ms against 131. For one of the uneven table every 3 s, 79 against 86. Nothing for a cold one |
| Probing wider after an old summary | On the uneven table, 116 ms against 133. On the idle one it bought no time, and cost 24.6 requests against 16.4 |
| Reading a table and the lake log at once | 90 ms against 132, but only for a process that had read the lake log in the last half second, on a table with transactions. No other reader gained |
| `glance`, which set back a timer so that opening a table did not count as polling it | Simply dropped, it took opening and reading a busy table from 51 requests to 86. So a process now follows a log from its third skim in two seconds, and not its second in one. Opening and reading every 30 s fell from 78 requests to 44 |

## Kept

| Short cut | Without it |
|---|---|
| Following a log that is polled | Polling the idle table: 44 ms and 7.5 requests become 82 and 24 |
| Young verdicts | A cold read of the busy table: 181 ms become 201. A snapshot: 261 ms and 82 requests become 379 and 115 |
| Snapshots by labels* | 261 ms and 82 requests become 374 and 109 |
| A snapshot going on from its abridged heads* | 82 requests become 109 |
| Reading the past beside the head* | 116 ms become 189 |
| Guessing where a version lies between checkpoints* | 52 requests become 75 |
| The hint's pace* | Following the busy table: 113 ms become 137 |
| Leaping to a later checkpoint* | No change on this traffic. It stays for a lost hint, where a reader would replay the whole log |
| `recheck` | Not measured again. [A lookup](relay-overload.md#keeping-its-rate) would cost a relay six gets for two, and lookups are most of an overloaded relay's backlog |

## Removed, and brought back

- **A log's first six segments, fetched beside its hint.** Without them, following a long log was quicker (114 ms to 87), and a young one no slower. But a young one took 29 requests for 13,
  and the test that a lookup costs two gets failed on 9 seeds of 20, where it had failed on 2. With them back it fails on 12 of 100, before and after: the third get is a hedged copy.
- **The two classes of cached checkpoints.** One list of 16 changed no time and no request. I had measured the wrong thing: they are there for memory, and a test showed a long-lived reader holding 12 checkpoints for one.

## The three ways to cut hedging

All stay, since each answers a different shortage.

- **The budget** is for a slow store. With the store held to 1,500 requests a second (`waits relays=2 tables=200 multi=0.05 seconds=40 uploads=1 capacity=1500`), the hot table's median wait was
  1.3, 1.4 and 0.9 s on three seeds. Without the budget it was 36, 23 and 19 s, and commits timed out. With no limit on the store it changed nothing.
- **A full lobby** is for a reader short of CPU, which simulated time cannot show. [Measured earlier](crowds.md#a-lobby), it took a read from 45 requests to 35, and the median wait after a freeze from 1.9 s to 0.23.
- **Thrift** is for a relay short of CPU, which has no readers to fill a lobby. [It took](relay-overload.md#keeping-its-rate) a relay from 579 commits a second to 788, but together with another change, so its own share is not known.

## All of it together

Milliseconds and gets, before and after. Only the uneven table's readers lose.

| Table | A cold read | A read every 3 s | A first commit | Following, from cold |
|---|---|---|---|---|
| busy | 180, 32 → 184, 30 | 160, 29 → 158, 27 | 240, 21 → 228, 19 | 114, 53 → 113, 53 |
| uneven | 116, 32 → 134, 26 | 78, 23 → 106, 24 | 227, 25 → 224, 19 | 112, 45 → 112, 45 |
| slow | 113, 39 → 110, 36 | 66, 11 → 64, 11 | 236, 42 → 232, 39 | 108, 44 → 108, 45 |
| idle | 80, 25 → 77, 14 | 80, 24 → 76, 14 | 244, 37 → 240, 33 | 116, 70 → 116, 70 |
| young | 86, 31 → 85, 28 | 46, 6 → 45, 6 | 235, 41 → 234, 39 | 82, 13 → 82, 13 |

The tests of summaries, and of a reader that the log outruns, ran on 100 seeds each way. One failed once before, and none after.
A mutant in which only cleanup left the summary passed 100 seeds of the simulation, probably because the last checkpoint's hint erases it too. One in which neither does fails on two of the first eight.
