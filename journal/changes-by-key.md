# A change by key reads nothing

An upsert used to find its old rows before it committed. Scattered keys skip no file, so its cost grew with the table. It also opened the file of every recent upsert,
so a table's cost grew with the square of its rate, and racing upserts refused each other. Offered 300 upserts a second of 100 scattered keys, on 3 million rows, `b37665f` saved 739 of 6,000.

Now it commits its files and the 128-bit hashes of its keys. Readers leave out the older rows of those keys, and a later commit, a *resolve*, marks them dead. R12 of [the format](../spec/format.md#writing) has the rules.
The rival design, in which a relay keeps an index warm and resolves as it commits, has **not been built**. The options below were weighed by reasoning, unless a line says otherwise.

## Where the unresolved keys are

| Option | Verdict |
|---|---|
| In the log's state | Every root and every cold committer would carry megabytes |
| Only in the log, back to the last resolve | A reader would replay without limit if nobody resolved, and a pin outlives its segments |
| Only in the upserts' own files | A reader would open every recent file, which was the fault to begin with, and a delete has none |
| **In the commit, and then in a piece of the manifest** | Chosen. Pins, cleanup and verification already deal with pieces. The state gains one number, `last_resolve` |

A large set is copied into the piece and not named by it, so that it dies with its commit as other sets do. Claims stay at 64 bits: a collision there only refuses, and a large delete holds half as much.
A delete by key stores no values. Which keys it named can be learnt only from the rows that it took.

## Two ways to leave the rows out

A scan tests each row's key as it reads, so a `LIMIT` or a pushed-down filter still works, and no file is opened twice. Everything that reasons by row id (a count, a delete, a restore, the catalog)
first turns the keys into ids, and then goes on as before. `plan` does the second, so a caller who knows nothing of all this is slow and not wrong.

`changes` at first looked for each commit's old rows apart, which is a pass over the table for each upsert. It now reads the rows of up to 32,768 keys together, and plays the commits over them.

## A dead row must lie in a live file

`count` subtracts the dead rows from the files' totals. A resolver that was frozen marks rows that it found long ago, so those rows have to be there still. Three things could take them away:

| What | Could have | Chosen |
|---|---|---|
| A compaction | Conflict with resolves. Under load one would starve the other | It keeps superseded rows, and drops them once they are marked |
| An overwrite | The same | It keeps the files that may hold one |
| Another resolver, and then a compaction | Compare their sets, through the log that it missed | `last_resolve` refuses it, with no look at any commit |

A restore could have brought back its target's unresolved changes, with their old ids. That needs a second list in a change. It resolves its target instead, at the price of a pass over the keys.

## Writes that have read

An update must not pass an upsert of its row, and the upsert names no row id. So whatever takes rows also claims their keys. That has a price: a delete now reads the key columns of files that
its condition covers by bounds (in the test of requests, 5 files where it read 2). Past four million rows it claims its bounds instead, and reads the keys only if it is refused for them.

The starting idea was that against an overwritten range, a change by key may have taken any row that its keys allow. It was built, and an existing test of the catalog failed:
an overwrite of one depot was refused by an upsert in another. Any stream of upserts would have starved every such overwrite. Its old rows are now judged by claims, and only its new ones by the range.
A serializable read still goes by the keys' bounds, since it claims nothing.

A transaction that reads its table does not commit by key at all. Its upserts find their rows as they used to, even those made before the read. So no change has both kinds of removal,
and a transaction's view needs no third layer. SQL opened the target of every `INSERT` as a read, only to learn its columns, and no longer does.

## With no maintainer

A writer that commits through a relay learns only its version, so it cannot know the backlog. Putting it in the answer would touch every route. Instead the version picks who looks:
one change in every 262,144 keys, by multiples of the golden ratio. If a million keys are waiting, that writer resolves them before its call returns.

## What it costs

Medians in ms of one run, with **a debug build**, a bucket in memory, no key index, and a load average of about 50 on 32 cores. They show how costs grow and no more. The limits at scale were not measured.

| 100 scattered keys | 30,000 rows | 3 million rows |
|---|---|---|
| An append | 3.5 | 3.7 |
| An upsert | 4.3 | 4.4 |
| The same after 900 more, none resolved | 4.5 | 4.9 |
| An upsert that finds its rows, as all used to | 38.5 | 1,097 |

Readers pay instead. With 150,000 keys unresolved in those 3 million rows, a scan of both columns took 810 ms against 254 at rest, and `count` 1,054 against 23. That is far over the aim of 1.5 times for a scan.
Each row's key is hashed, which a debug build exaggerates. It needs measuring in a release build before anything is done about it.

## The first run at full rate

`changes` on 3 million rows and not 100 million, for 60 s, with the key index, a maintainer and a release build of `25b68db`. It is one run, on a machine that was also running tests.

| | Limit | |
|---|---|---|
| Saved, of 17,952 | all, none refused | all, none refused, and the audit was exact |
| Dollars a million | 10 | 8.87 |
| A writer's memory | 64 MB | 48 MB |
| The whole call, p99 | 160 ms | **344**, and 256 after the start. The p50 was 101, and the longest 5.2 s |
| A scan, against one at rest | 1.5 times | **9.3 times**: 2.8 s against 0.3 |
| Analysts' reads, ten a second | p99 400 ms | **445 of 517 never finished**, and their process grew to 4.5 GB |

So the collapse has moved from writers to readers. It has not been profiled. The suspect is that each read turns the unresolved keys into row ids by opening the small files, of which there were up to 6,520.

## What the checks found

The model tries every sequence of four commits from nine kinds, each worked out from any earlier version. It breaks without each of eight rules, and holds with six commits too.
The simulation has seeds of its own for this, so the others' work is as it was. They caught each of eight mutants.

- No fault in the rules was found by either. The three cases under "A dead row" came from reading `count`, before any code.
- The check of erasure was wrong twice: a pin rightly keeps what was unresolved at its version, and a set that was never committed stays until the date in its name, as a data file does, which under a wrong clock was a year.
