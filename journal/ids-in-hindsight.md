# Readers get the ids of superseded rows

**The problem.** [A change by key reads nothing](changes-by-key.md), so every reader paid for it. One unresolved key made a scan fetch and hash the key column of every file that its bounds allowed, and a stream always has one.
Every reader also fetched and sorted the whole backlog, even for one row, and `count` loaded every dead id. The benchmark's scans read every column, which hid all that.
With 10,000 keys a second on 10 million rows, `count` took 15 times as long as at rest, and a sum six times.

## Who finds the old rows

The resolver finds each old row once anyway. The question was how its answer reaches a reader whose version is older than the resolve. These were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| New rows stay invisible until they are resolved | A writer would not see its own commit, and a lake with no maintainer would stand still |
| Readers ask the maintainer | Maintainers would need an address, a port and a proof of the caller's rights. It saves one put |
| A reader moves on to the version that the next resolve covers | It needs no change of format, but a view never moves. Snapshots, transactions, pins and old versions would gain nothing |
| The resolve lists a set of ids for each version | 200 scattered ids take ten bytes each as a Roaring set |
| **The resolve dates each row in its `kill`** | Chosen. A date takes one or two bytes, and none if there was one change. The log is the only channel |

A row is dated by the *first* change that superseded it. The map of keys knew only the last, and the model shows in three commits that this serves a wrong set.
It also shows that no resolve after a restore can be trusted. A repair removes files that may hold such rows, so a reader gives up at any commit that removes files, other than a compaction.

## The wait

A reader's version is resolved by the first resolve that begins after it. If resolves follow each other and take *T*, it waits 1.5 *T* on average. *T* cannot be under one commit, about 60 ms on the `s3` profile.
A resolve used to open the latest version, fetch the new files and sort the backlog, put its set, and commit. That took 400 ms or more, one to four times a second. Now:

- The resolver follows the log as a subscriber does, so a relay sends it each commit with its small files.
- It takes each change's rows out of its map as the change comes. Nothing is sorted, the dates fall out by themselves, and a resolve that loses has nothing to put back.
- Sets of up to 64 KiB travel in the segment.
- A waiting reader asks the relay only for resolves. A subscription would have sent it every row of the stream.

Resolves that overlap in time would shorten the wait to *T*, but the log refuses one that began before the last had landed. That rule was kept.

**Prompt resolves cost commits.** A stream of a few commits a second gets a resolve for each, and a reservation every 4 s. Under 262,144 rows, testing the keys takes less time than the wait, so such tables are left as they were.

## What it gained, and where it misses

`changes` ran on 30 million rows and not 100, for 25 s after 20 at rest, with `changes.scan_every_s=6`, on 32 quiet cores. There were three alternating runs of `14423e6d`, given the benchmark's new queries, and of `a04269e6`, which has other changes too.
Every answer was right. These are the ranges of the runs' medians, in ms and in MB from the bucket. What relays sent is not counted.

| | At rest, after | Under load, before | After | MB at rest | Before | After |
|---|--:|--:|--:|--:|--:|--:|
| `count`, kept handle | 18-37 | 872-1,058 | 491-780 | 0 | 498-502 | 0.1-0.3 |
| New handle | 51-62 | 1,096-1,260 | 596-837 | 0 | 496-702 | 0.1-0.2 |
| One column, kept | 290-309 | 807-905 | 728-992 | 125 | 612-616 | 130-133 |
| New | 308-444 | 1,030-1,153 | 856-1,100 | 125 | 612-614 | 129-133 |
| One key, kept | 97-135 | 307-385 | 358-417 | 0.3 | 14-16 | 13-19 |
| New | 162-184 | 466-520 | 383-437 | 0.3 | 14-18 | 15-18 |
| Whole scan, kept | 794-844 | 1,218-1,349 | **1,356-1,777** | 730 | 731-740 | 726-739 |
| New | 777-868 | 1,302-1,355 | **1,680-1,855** | 730 | 734-736 | 735-739 |
| An analyst's plan | | 251-267 | **563-784** | | | |

No key column is read, and the querying processes took 1.5 to 2.1 cores where they took 3.7 to 4.1. **But the wait is 500 to 750 ms, and the limit allows 300.** So whole scans and bare plans are slower than they were, and the plans' p99 went from 470 ms to 1.3 s.

I had tuned to 100 commits a second, where a resolve takes about 60 ms. One later run at 300 a second, on 4 million rows and a busy machine, showed that resolves have two paces.
With about 7,000 keys each they take 75 ms. With 30,000 they take 450 ms, which gathers 30,000 more. That run left the slow pace by chance after 3 s, and the quiet runs seem to have stayed in it.
There are two suspects, and neither was measured alone. Sets of over 64 KiB take a put before the commit, and a get in each reader. And the resolver follows the log only between its commits, so it asks for more segments than the four that the relay has at hand.
[A later entry](pace-of-resolves.md) mends both, and finds that the main cause was in the benchmark.

Since those runs, a scan or a plan that reads the key's columns anyway does not wait at all, and tests the keys as before. A simulated test shows that it does not wait. The table's last three rows have not been timed again.

One key gained nothing at this backlog. Its bytes are probably the key columns of files that are not indexed yet. `tenfold-changes`, Spark's splits and the catalog were not timed.

## Through each interface

[A review](reviews/resolves-and-merges-by-index.md) timed an optimised `6b38455c` on tables that it was not tuned to: six columns, with a text and a random number for the key, indexed by `compact`.
One node of our store had the `s3` latencies, with a relay and a maintainer. The stream offered 20 upserts of 100 keys a second, a fifth of them skewed.
Each figure is a median of five calls, on a kept handle, with no cache in Python and SQL. The command starts anew each time. A proxy in Python counted each caller's requests to the store, hedged copies too. Every count of rows was right.
**The machine's load was 50 to 123 on 32 cores,** so trust processor time, requests and bytes. It doubled during the large table's reads of one column beside the stream, and those times say little.

| ms; processor ms; requests; MB | 20,000 rows | Beside the stream | 8 million rows | Beside the stream |
|---|---|---|---|---|
| `count`, by Python | 66; 3; 8; 0.00 | 235; 27; 41; 1.54 | 59; 2; 6; 0.00 | 269; 13; 42; 0.07 |
| `count`, by SQL | 78; 8; 7; 0.00 | 269; 60; 61; 1.30 | 72; 9; 6; 0.00 | 313; 20; 44; 0.05 |
| `count`, by the command | 296; 72; 24; 0.01 | 589; 143; 114; 2.00 | 256; 65; 23; 0.01 | 785; 97; 118; 0.45 |
| `count`, by Java | 64; 10; 6; 0.00 | 304; 60; 71; 1.86 | 51; 0; 5; 0.00 | 239; 20; 35; 0.06 |
| One column, by Python | 101; 5; 7; 0.70 | 278; 79; 122; 2.06 | 207; 226; 30; 43.73 | 921; 314; 193; 46.00 |
| One column, by SQL | 94; 15; 7; 0.70 | 243; 122; 147; 2.17 | 276; 316; 55; 47.15 | 2634; 395; 196; 56.89 |
| One column, by the command | 222; 88; 16; 0.71 | 417; 172; 52; 2.19 | 364; 435; 41; 43.74 | 3633; 553; 249; 48.09 |
| One column, by Java | 105; 20; 7; 0.70 | 234; 130; 74; 2.19 | 212; 280; 29; 43.73 | 1110; 540; 140; 45.61 |
| One key, by Python | 93; 9; 7; 0.70 | 257; 49; 80; 1.31 | 153; 9; 15; 0.44 | 293; 33; 62; 0.68 |
| One key, by SQL | 101; 16; 7; 0.70 | 251; 29; 27; 1.42 | 173; 34; 32; 2.71 | 339; 53; 76; 2.94 |
| One key, by the command | 290; 75; 22; 0.71 | 566; 114; 67; 2.09 | 379; 81; 32; 0.53 | 874; 112; 106; 1.11 |
| One key, by Java | 112; 20; 7; 0.70 | 228; 70; 79; 2.60 | 332; 1150; 36; 66.41 | 1511; 1200; 487; 70.80 |

Beside the stream a large table's `count` reads no key and takes about 200 ms longer. The small table gets no ids from resolves, so its `count` costs more than the large one's.

Java's one key was a `Where`, which never asked the index. With that mended, an unoptimised library made 14 requests for 0.50 MB at rest, and 72 for 1.14 MB beside the stream. SQL's 2.7 MB for one key was not traced.

## Not waiting in vain

A reader waits only while a maintainer has reserved the chore, and for as long as reading the keys would take. A reservation outlives its maintainer by 12 s, though.
The first try told how long the resolver had been silent from the dates of checkpoints. Each new checkpoint made the backlog look young again, and a test showed reads waiting for a dead maintainer a second time. The state now has `lag`, which says it exactly.

A restore that waited for a resolve would always be refused by it. It now looks at the table again after the wait.

## Bounded memory

| What grew | Now |
|---|---|
| The backlog, for one row | A read that names its keys keeps only those. A change of millions lies in ascending parts, and the even spread of hashes says which part to read |
| The backlog, with no resolver | It is taken four million keys at a time |
| Dead ids, for `count` | The manifest counts them |
| Dead ids, for a scan | They are fetched for a few files at a time, unless over 16 files span the same ids |

An exact count at each checkpoint would read the whole set of dead rows, since a stream's are everywhere. So the count goes by the sizes of each commit's two sets.
That needs no new rule: a commit that killed a dead row could already have left it in no file, by racing a compaction. The model now checks the sizes, and `verify` checks the count.

Splits and the catalog get superseded rows by id too, but still hold all the dead ids of what they plan.

## The feature

An older committer would drop the dates, and an older cleaner would delete their file. So writers must know `dated-resolves`. A change of definition would have shown in history, moved the catalog's schema and raced users' alters.
A `require` record in the table's log does none of that, and the release before already obeys it there. Older readers go on reading. `dead_count` and `lag` need no feature, since each may be absent.

| Beside | |
|---|---|
| Open handles, changes of columns | Ids name no column. A view that is over a second old looks at the head before it decides. The resolver takes each new definition from the log |
| Transactions, redone statements | Their own rows lie above every change's `below`. Writes that read keys anyway use `plan`, which never waits |
| Keys | A key that was appended twice has two rows, each with its own date |
| Carried files, compaction | Compaction keeps ids and superseded rows. The resolver reads carried files from the relay's reply |
| Vacuum, erasure, pins | Dates hold no value, and go with their commit as other sets do. A pinned version whose log is trimmed goes by keys |
| Subscribers | They get a resolve without its sets, as before |
| Drop and undrop | Neither removes a file or marks a row |
| Backup, repair | Both go by the one list of references. A reader checks that the log still has its version, and stops at a repair |
| Adopted files | A maintainer that may not read them resolves nothing, so readers go by keys after one wait |
| The catalog, the connectors | Loads, splits and counts all ask the same function for ids |
| Read-only callers | Waiting writes nothing |
| No relay | Resolver and reader poll the bucket, which adds two or three gets to *T* |

`tables/hindsight.rs` kills, freezes and adds maintainers beside compaction, vacuum, restores and backups. The simulation holds what resolves tell against what keys tell.
