# Under 300 upserts a second, most reads never ended

**Showed.** In `changes` on 3 million rows, 445 of 517 reads never ended, and their process grew to 4.5 GB. After a first fix they all ended there. But on 100 million rows, on an idle machine,
443 were refused and 185 unfinished, of 1,104. The analysts took 7.1 GB, their last third 1.67 times their middle, and small files reached 35,840.

**Cause.** At first, a plan turned every unresolved key into a row id. The rest fed each other:

| Cause | Fix |
|---|---|
| A plan opened thousands of files, and nothing bounded how many did so at once | A plan carries the keys and opens no file. What needs ids (a whole count, an engine's load, a restore) takes one of four turns |
| The maintainer did nothing else while it built an index, merged no new file during a long rewrite, and did not resolve during a vacuum | It waits 3 s for a build, which then goes on behind. Resolves and merges of small files go on beside the long chores. A heavy backlog is resolved again after a second |
| The build was one chain of requests, which read 23 to 46 MB a second. Until it ended, each resolve read every key | Four steps of it go at once, and read 83 to 106 MB a second |
| Past a million keys, another writer began to resolve every 4 s. Together they took 4 cores and 10 GB, and slowed each other | A resolver reserves the backlog, and the other writers pass |
| A plan unpacked millions of dead rows and sorted its keys on the thread that makes all requests: three fifths of that process's work | Other threads do both. Layers of dead rows are united newest first, so the heaviest is gone through once |
| Any number of plans held megabytes each, and every handle cached up to 64 MiB of pieces that were soon replaced | Sixteen heavy plans are made at once. A process's handles on a lake share 512 MiB of cache, with at least 1 MiB each |

Single runs of `changes` on 100 million rows, on a machine whose load was three to eight times its 32 cores. Waits there mean little.

| | Reads that were right | Refused or unfinished | Most small files | Most unresolved keys | Analysts' GB, and growth |
|---|---|---|---|---|---|
| The `s3` profile, before the build had steps side by side | 405 | 911 | 13,651 | 5.0 million | 4.5, 1.39 |
| The `s3` profile | 1,320 | 0 | 4,900 | 1.7 million | 4.1, 1.20 |
| A folder, before the same | 1,320 | 0 | 2,582 | 0.6 million | 3.1, 1.81 |

In the last two the analysts were short of processor time, and their memory rose with the reads that were waiting: each holds its version's recent commits. In the folder it was 1.3 GB until they began to wait.

Two longer runs on smaller tables, to reach the rewriting of worn files, met a load of six to ten times the cores, and **most of their later reads were refused.** On 20 million rows a read took 0.3 to 0.5 s for the first minute, at a load of 70.
Then the load rose to 300 as the rewrites began, and the maintainer fell behind, to 6 million keys. On 10 million rows it kept up through the rewrites, under 1.8 million keys, though it waited for a core as long as it ran.
A repeat on 100 million rows got four cores in all, store included, and collapsed: half of the commits were not saved either, and 278 reads ended.
No read was wrong in any run.

On an idle machine, with 100 million rows, [three runs in turn with the old build](../cost-of-the-fixes.md#changes) had every read end with the right rows, none refused, and the analysts level at 0.9 GB.
They were too short to reach the rewriting of worn files, so how that fares on an idle machine is not known.

**Test.** `crates/ledgerline/tests/tables/crowds.rs`, and `a_crowd_of_handles_shares_the_memory_for_caches`. Only the benchmark shows the steps of a build, and which thread unpacks.
The benchmark holds a plan's rows and its keys against the writers' own records.

**Cost.** `Plan` has a field `superseded`, and its `dead` no longer has those rows. A fifth count waits, and is refused after a minute; a seventeenth heavy plan after 30 s. A longer `timeout` lengthens both.
A hot table is resolved about twice as often. A first build of a large index takes up to four times 200 MB, and leaves more runs to merge. More than eight handles have smaller caches.
A resolve of over 4 s writes a record every 4 s, and a writer's resolve two more. A plan still costs about 20 ns for each dead row, and a maintainer that is short of processor time still falls behind.
One that has left an idle table alone for minutes comes late to a sudden stream, and a writer resolves meanwhile.

**Tried.** Commit `1e6a1d0` also had counts learn their rows from later resolves, which changes the format. That was not taken over.
