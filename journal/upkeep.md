# Resolves that wait for nothing

**The problem.** Beside 300 changes by key a second, resolves came 3 to 9 s apart and the backlog reached a million keys. Every reader fetches and sorts that backlog, and every scan tests each row against it.

All runs are of `changes` on 10 million rows and not 100 million. **But for the last section's, the machine's 32 cores were nearly full with other work, at a load of 70 to 190.** The harness gives the maintainer six threads at a low priority,
so it suffers most from that. Each line is one run, and they show the shape and no more.

## Why resolves were slow

The first guess was a want of cores. But the maintainer used 0.2 to 0.3 of one. It was waiting:

- A resolve first waited up to 3 s for the index of its own version, and then resolved that old version.
- Resolving was part of a visit. None began while the visit waited for the index again, for its last merge of small files, or for its pause.
- Builds go one at a time, and each read thousands of small files that compaction was about to replace. Meanwhile the files that replaced them stayed out of the index, and each resolve scanned them.

A table's resolves now have a task of their own, and its index builds another. Under a heavy stream, small files are merged every second and in up to eight jobs at once, and stay out of the index for their first 5 s.
Leaving them out for 30 s was written first. A table of many partitions keeps its small files that long, so each resolve would have scanned them all.

| 300 a second, for 20 s | Time from one resolve to the next | Most unresolved keys | Most small files | A scan: at rest, under load |
|---|---|---|---|---|
| Before, on the fullest machine | 8.8 s | 983,000 | 3,786 | 1.03 s, 4.1 times that |
| Before | 2.4 to 3.8 s | 491,000 | 1,637 | 0.55 s, 3.0 times |
| Its own task, and the changes to scans below | 1 s, and up to 2.6 | 378,000 | 824 | 0.56 s, 3.0 times |
| The same again | 1 s, and up to 1.9 | 308,000 | 1,097 | 0.54 s, 1.9 times |
| Small files left out of the index too, on a less full machine | 1 s, of which 0.4 to 0.8 is work | 411,000, and then 60,000 to 160,000 at each resolve | 1,085 | 0.38 s, 1.85 times |

The backlog peaks at the start, as the maintainer looks at a table only every 5 s until it has seen one. The gains of more compaction jobs, and of hashing a build's keys on several cores, were not measured by themselves.

## What a scan pays

| | Share of the scanner's samples before | Change | After |
|---|---|---|---|
| Looking each row's hash up among the unresolved keys | 22% | A Bloom filter of 16 to 32 bits a key comes first | Inlined, so not told apart |
| Looking each row's id up among the dead | 15% | The few dead ids are looked for among the rows | Under 0.5% |
| Hashing | 26 ns a UUID, in a loop by itself | A key of one column is hashed in one piece | 14 ns, and 16% of the samples |

Dropping the array of hashers gained nothing by itself: 25.9 ns. On that machine the limit of 1.5 times was still missed. A scan also waits for its plan before it fetches any file, and opens some hundreds of small files.
Those costs are fixed, so they should count for less on 100 million rows. That was not run.

## Several maintainers

One that finds a heavy backlog reserves it, and the others then neither resolve nor index that table. They still share its compaction. In simulated time, one of three does all the resolves, and another takes over once a dead one's reservation has lapsed.
Light streams, and the first build of an index, are still done by every maintainer.

At first a maintainer gave way to any such reservation. At 1,000 a second it then slept 5 s for a writer, which resolves only once, and the backlog grew back to the size at which writers resolve. So a maintainer's reservation now has a second id.

## At 1,000 a second on a full machine it still falls behind

| For 30 s | A resolve | Most unresolved keys | The maintainer's cores | Reads that never ended |
|---|---|---|---|---|
| Its own task | 2.6 to 10 s | 3.5 million | 0.67 | 53 of 287 |
| Small files left out of the index | 20 s | 5.8 million | 0.53 | 176 of 310 |
| The same, on a less full machine | 1.7 to 5.7 s | 2.5 million | 0.72 | 0 of 310, with a p99 of 12 s |
| Not giving way to writers, on the fullest | 2.5 to 10 s | 5.2 million | 0.36 | 191 of 301 |

The maintainer never had a whole core, and these runs differ more by the machine's load than by the code. What they do show:

- Five seconds of this stream are over a million keys, so writers may begin to resolve before the maintainer has looked. Whichever commits second loses all its work, and a writer has no copy of the index on disk.
- Each resolve opens 2,000 to 10,000 small files. An upsert lists its keys by hash and not by row, so a file is opened if any one of them has changed again.
- Nothing slows the writers but their own turns at resolving. The sorts and the last merge of one step of a build still go one after another.

## With cores to spare

| | Cores in use | Resolves | Most unresolved keys | A scan: at rest, under load | First reads, p99 |
|---|---|---|---|---|---|
| 300 a second, before | 16 | 7 | 367,000 | 0.44 s, 1.03 s: 2.4 times | 236 ms |
| 300 a second, with every change | 15 | 18 | 261,000 | 0.48 s, 0.60 s: **1.2 times** | 157 ms |
| 1,000 a second, before, when the machine had filled again | 28 | 5 | 2,305,000 | 0.39 s, 4.6 s | 15 s |
| 1,000 a second, with every change | 8 | 24 | 1,541,000 at the start, and then level at 210,000 to 710,000 | 0.41 s, 0.95 s: 2.3 times | 946 ms, and all ended |

The second line's scans at rest were slow: against the quickest seen, 0.38 s, it would be 1.6 times. The last two lines do not compare, as their loads differ. The maintainer used 1.1 cores in the last.
Neither 3,000 a second nor a run of 30 minutes was tried.
