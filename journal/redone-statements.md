# Statements that cannot starve

**The problem.** A write that has read was refused if a stream had changed any one of its keys. A merge of 50,000 keys beside two upserts a second landed 0 times of 24, and a delete by a condition beside ten a second 0 of 37.

Nobody has seen the rows of a statement that stands alone, so it can be redone, and only on what changed. [The rules](../spec/conflicts.md#statements-are-redone) say which. The options that lost were weighed by reasoning, and not built.

## What a pass reads

It reads the log and the files that the missed commits added, and no manifest. The commits say which rows have gone, by id or by key. So a pass costs the same in a table of any size.

An update or a delete depends on one row at a time. A merge that inserts also depends on a key having no row, so it redoes whole keys. After an upsert, a key's only row is among the new files. After an append or a delete by id
an older row may remain, and only then is the key looked up.

The statement's sources are run once and kept in memory, which also fixes a source that draws at random or breaks ties. If it joins on the key, each pass takes only the source's rows of the changed keys.
`sql` puts the new rows in the place of the target's scan and runs the same plan. It knows nothing of commits.

The first try at a commit is stricter than it was, or a row that came to meet the condition would be missed whenever nothing else conflicted. A statement that names its keys uses the guard of `since`, and any other the read of a serializable write.

## The last pass

On a busy table some commit comes during every pass, however short.

| Option | Verdict |
|---|---|
| Take a place as a transaction's part, as `since` does | A part's change is fixed once it is placed, and the last pass changes it |
| Let a part be amended before its verdict | Whatever was queued behind it has been checked against the wrong change. It also needs a feature, and two trips to the lake log |
| Let the streams' rows win | The table ends the same, but the statement's version is not what the statement gives. That is what yielding is, and the user must ask for it |
| **A lock that committers heed, and on which nothing rests** | Chosen. It is one record, which 0.1.0 takes for the end of a reservation |

The commit is checked as ever, so a lock that lapses costs one more pass. A committer times the lease of one second by its own timer, since a wrong clock can stop a log's time.
The holder's change goes first in its segment, with all that waited, and the next lock goes last. So no write waits for two locks in a row. In simulated time on the `s3` profile, with a relay, a holder that dies or freezes delays the streams' slowest write by under 1.4 s (`tables::redo`).

## Rows that are written and then undone

A merge of ten million keys has some of them changed in every file, during every pass. Writing those files again would make each pass as long as the first. So the commit kills rows of its own files, by the ids that they are about to get.
That holds only if no row is added first, which its basis demands. `changes` in 0.1.0 would show those rows as inserted, so this is a reader feature. A table without it has its files written again.

The keys that a large statement claims are uploaded once, and a pass adds one small file to that set. The rows that it kills are uploaded with each try, since that set also shrinks.

## Upserts that keep values

These guard their keys, so the writers of one older stream refused each other on every hot key, and went one after another. A record now says which columns all its rows kept, and an upsert that copied only those passes over it.
In simulated time, eight writers of the same two keys make over 80 commits in five seconds. A whole row or a delete still refuses it. After three losses it copies under the lock, and is not starved.

A stream of such upserts on keys that whole rows or deletes also keep changing would take the lock again and again, and slow every writer. Only storing partial rows, and combining them on reading, would end that.

## What it costs

One run of `merges` for 35 s, on 10 million rows and not 100 million, with 300 changes by key a second. **The machine's 32 cores were full with other work, at a load of 250,** so these show the shape and no more.

| | At rest | Beside the streams | Of that, passes and commit | Commits in each pass | Lock held |
|---|---|---|---|---|---|
| A delete of 10,000 keys by a condition | 0.64 s | 2.5 s | 1.0 s | 448, 91, 33, 139 | 293 ms |
| A merge of 50,000 | 2.0 s | 9.0 s | 2.1 s | 2,158, 269, 89, 68, 68 | 316 ms |
| A merge of a million | 3.5 s | Over 14 s; it ended after the streams | | 4,350, 110, and then none | |

All landed at the first call, in that run and in one before it, and the audits were exact. The streams' p99 was 246 ms after the first five seconds, and 318 in the worst five. In the earlier run it was 1.7 s, from a stall of four seconds that was not explained.

**The limit of twice the time at rest is missed.** Most of the excess is the first run of the statement, which is an ordinary read of a table with up to 1.4 million unresolved keys. Scans were slowed more still.
The maintainer fell behind: a resolve took 2.5 to 3.2 s while the index kept up, and 9 to 12 s once a build of the index had overrun and it had to scan. That was not mended.

Passes stop shrinking at about 70 commits, which is their round trips. The lock was taken only after a pass of under 64, so two passes were wasted. It now comes after one of under 256, which has not been timed.

**A small statement can now take the lock where it once met no conflict:** beside appends whose bounds take in its rows, it must look at them. Many such statements a second would slow that table's streams.

## Fewer round trips

Redoing made a lone update slower: it now goes on where it used to be refused. Four changes take some of that back.

- A delete or an update first searched for every superseded row of its files. It now tests the rows that it reads, as a scan does.
- A pass read the whole log from the bucket. It now takes a view, which a relay answers in one call.
- One that was refused after a short pass made another before it took the lock.
- A large statement uploaded its sets for a first commit that was sure to be refused. It now looks at the newest changes first.

Four processes updated the rows of three streams, in simulated time on the `s3` profile. The first three changes together cut the mean of 48 updates from 660 to 573 ms through a relay, from 1,519 to 1,403 through the inbox, and from 2,124 to 1,873 with neither.
Their gains were not measured apart. What is left is three commits in a row: the refusal, the lock and the statement.

## What the checks found

The simulation runs the shipped passes and lock on stand-in rows, and holds each statement against the version before its own. It found nothing in 400 seeds, and caught each of 13 mutants within 190.
Yielding and the passing over of kept columns are not in it, as it has no columns. `tables::redo` tests those in simulated time, with three mutants of yielding, and `python/tests/sql/test_redo.py` 18 forms of SQL beside real threads.
