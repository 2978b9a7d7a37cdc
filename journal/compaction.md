# Forty compactors and no coordinator

**The problem.** Forty compactors work on one table that gains 300 small files a second. They all see the same files and come to the same plan.
The log lets one commit each group, so it is safe, but the others have written their files for nothing. The limit is 10% of the bytes.

All figures are from `cargo run -p ledgerline --example compactors`: 90 s of simulated time on the `s3` profile, one run each, with no relay.
The files are real and hold 100 rows. The processor is free, so this measures the protocol and not how fast one machine rewrites.
A compactor runs about every 5 s unless it says otherwise.

## Sharing the work

**Fixed groups, picked at random (ce6cc3d).** New files are cut at multiples of 128 ids, so that everyone has the same groups. Each compactor takes
one at a time, and looks at the log before it reads and again before it uploads. It needs no change to the format.

**Reservations (a161843).** A compactor first appends a record that names its files. The first wins, and it lapses after 12 s unless renewed.

| | Fixed groups: rewrites lost; bytes wasted | Reservations: rewrites lost; bytes wasted |
|---|---|---|
| Steady | 508 of 722; 73% | 0 of 143; 0% |
| Each runs every 30 s | 113 of 322; 39% | 0 of 82; 0% |
| All start at once on 9,000 files | 448 of 662; 83% | 0 of 111; 0% |
| PUTs and GETs, steady | 2,909 and 167,621 | 2,520 and 99,264 |

Chance separates compactors only when groups outnumber them, and compactors that keep up see one or two groups. I expected the second look to save
most of the bytes. It cannot: rivals that began within a few hundred milliseconds of each other are all uploading before any has committed.
Reservations even cost fewer requests, since a loser has read nothing.

They bear on no promise: commits are checked as if they did not exist. One race needed care. A compactor with an old view can ask for files whose
reservation has just ended with a commit. So a reservation names the version that it saw, and the committer refuses it if a later commit in its tail removed one of them.

| With reservations | Most live files in each 15 s | Wasted |
|---|---|---|
| 40 compactors | 886, 469, 552, 497, 593, 412 | 0% |
| 40, every second | 440, 454, 418, 409, 353, 420 | 0% |
| 40, one killed every 3 s | 1,187, 465, 414, 426, 449, 508 | 0%, not counting what the dead wrote |
| 40, starting at second 30 | 4,474, 8,986, 8,603, 439, 637, 425 | 0% |
| 40, on 50 partitions | 4,474, 6,570, 6,368, 5,002, 6,257, 6,276 | 0% |
| One alone | 2,311, 2,528, 2,360, 1,561, 1,880, 2,180 | 0% |

With 50 partitions the level is higher, because each waits for 128 files of its own.

**What it costs.** The 2,520 PUTs are mostly posts to the inbox and duties as a sweeper; through a relay a reservation rides in a segment that is written anyway. That case was not
measured here. 27,000 of the GETs fetch the small files, and most of the rest are forty processes each following a log of 20 positions a second. That part grows
with the number of compactors whether or not they find work: one alone made 58,477 GETs, and keeps up.

## Which files to merge

The planner's test feeds it 20,000 files of 32 KiB, one a second, and plans after each, towards 128 MiB:

| Rule | Times each byte is rewritten | Most small files |
|---|---|---|
| Merge everything small (`full`) | 1,006 | 1 |
| Only into 1.5 times the largest (`normal`) | 11 | 6 |
| Only into 6 times the largest, after 30 s (`background`) | 3.3 | 42 |

A person who calls `compact()` on five tiny files expects one, so a file under 256 KiB weighs 256 KiB. My first rule used those weights everywhere, and then 128 tiny files
outweighed a file of 5 MB and took it along each time. The steady run wrote 7.2 times the bytes appended. Comparing real bytes once the largest file is over 256 KiB brought that to 1.35.

Groups are runs of neighbours in load order, and never span a reserved file, whose rewritten form would come back in their middle and overlap them.

## Dead rows in rewritten files

The manifest knows only the range of a rewritten file's row ids, and the partitions of a table interleave theirs. Counting the dead rows in that range would
rewrite clean files for ever, and scaling the count by density would miss a partition that was deleted whole. So the range is used as an upper bound, and only a file that
may be worn has its column of ids read. That column is delta-encoded, and a long-lived compactor remembers the answer.

## The maintainer

It keeps no schedule. A fence dates the last cleanup, the last commit says how active a table is, and reservations share the compaction, so a chore that one maintainer has
done is no longer due for the rest. An idle table costs one GET every five minutes or less, which a test counts.

On 2,000 new tables of two files each, in a folder in memory, with a debug build on a busy machine: `--once` took 11 s. Left running, it made 9,009, 4,882 and 1,582 looks in
its first three half-minutes, and held 169 MB. Most of that should be the logs' heads, which stay cached for as long as a table is looked at. 20,000 tables were not run.

## Twenty thousand idle tables

`ledgerline-bench scale idle`, on a busy machine. At first a settled maintainer made 101 requests a second, which is $105 a month for tables
that nobody touches. Half were floor reads, which only matter if someone else has both written and trimmed a log since the last look. They now
come every few hours, which leaves 50 a second. And after some days without a commit the pause grows, to half an hour at three weeks (addee8d).

Looking even less often would save little, and a table that wakes gathers small files until it is noticed. Having committers leave word of a table that
wakes would end the looking, but costs a quiet table's writer a PUT, and the word could be lost. It was not built.
