# What a plan of a hot table costs

**Problem.** At 30% of `fleet` a read took 8.5 ms of its reader's processor, which is 100 cores at full size. Analysts were the largest load of `tenfold-lake`.
[The spec](../spec/commits.md#reading-through-a-relay) has what was built.

## How it was measured

A shared machine cannot hold that table's load in real time. So `testing/scenarios/examples/hot_plans.rs` makes it in simulated time: 3,000 commits a second, a sixth of them in transactions, beside six relays.
Files are merged two to four seconds after they come. Each of 900 new handles opens the table and lists its files, and the time for which its own task runs is real. Sockets and sealing are left out.
Its writers take turns, so their files' bounds differ less than the benchmark's do, and take fewer bytes.

A plan there has 9,000 files. About a third are in the commits after the newest checkpoint, and some hundreds more wait in the queue behind transactions. I had suspected the state's entry for each writer, but a summary never had those.

| One run each, on a busy machine | Processor ms: mean, p99 | Bytes | Wait in ms: p50, p99 |
|---|---|--:|---|
| Before | 17.3, 33.0 | 275,000 | 115, 191 |
| After | 3.0, 7.7 | 244,000 | 119, 204 |

The changes were built together, so these figures do not tell them apart. With real processes, the analysts of `tenfold-lake` went from 8.3 cores at `e26faa0a` to 3.1, with all that has changed since.

## What was changed

| A reader used to | Now |
|---|---|
| Decode every queued change from named fields, and apply the verdicts itself | The relay applies them, once for all who share a look. It sends only a sketch of what is left in the queue |
| Build a `Change` of over a kilobyte for each recent commit, copy it into a view, and copy its file into the plan | Appends stay in columns, and the plan takes its files from there. Whoever looks at the commits themselves builds them all, once |
| Unpack some 30 numbers for each file, from MessagePack within Zstandard | The relay repacks a block that is asked for twice, in groups of numbers of one width. Bounds are a frame of their own, which a plan with no filter never opens |
| Fetch and build the files that a recent compaction has removed | It passes over a block whose ids are all gone, and builds no other removed file |
| Build each block's files in a list, and move them twice | Each is built where it stays |

The relay also encodes each run of 256 commits once, where it encoded all the recent commits for every look.

| What lost, unbuilt | Why |
|---|---|
| Storing blocks in the packed form | It would serve readers with no relay too, but it takes a reader feature on every table |
| A plan made by the relay | Its work would follow the filters and the readers, and the answer is as long |
| Leaving the bounds out of a plan with no filter | They are about a third of its bytes. But a file's bounds are given with no request, and the catalog and compaction rely on them |
| Checkpoints more often | A root has an entry for each of 15,000 writers |

## What is left

**The bytes hardly fell.** A file's name, place and checksum are about 20 bytes that are close to random, so only fewer files can make a plan much shorter.
What remains of the time is mostly writing 200 bytes and making one allocation for each file, and freeing them.
A count of rows, and a scan by key, still build the recent commits. With no relay, only the last two rows of the table above apply.
