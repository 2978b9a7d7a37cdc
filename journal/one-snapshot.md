# A statement reads its sources once, and has one snapshot at a time

**The problem.** A [redone statement](redone-statements.md) ran each pass on its table's newest rows and its sources' oldest. That is no snapshot, so [a delete of orphans took a row whose parent had just come](bugs/a-pass-went-by-an-old-source.md).
The mend was to guess from the plan whether absence mattered, and then to start again. A new start read the sources anew, so [a sync deleted every row when its staging table was emptied](bugs/a-statement-started-again-on-an-emptied-source.md), and the mend for that was to guess whether a source was being reloaded.
Each guess was refined three times, and each refinement left a narrower bug: a source that ranks its rows, a match under an `OR`, rows switched off by upserts, an emptying between the check and the read.

## The rule

Sources are fixed by id and version. A pass or a new start first reads the target, and then asks whether any source has changed a row within the bounds of its scans. If none has, the old sources and the new target are a true snapshot. The order of the two looks is the whole proof, and no clock is in it.
If one has, the statement keeps its last snapshot and *stays ahead*: it leaves the table as if it had come before the commits that followed. [The specification](../spec/conflicts.md#when-a-source-changes) lists which it can pass.

| Option | Verdict |
|---|---|
| Run each pass with the newer source | A changed source row can change the result for any old row, so a pass would be a whole run. And a job would still go by a staging table that was emptied for the next load |
| Refuse once both have changed | Right, and beside two streams a merge then landed 0 times of 6, measured with a transaction standing in for it |
| Stay ahead of appends, whole upserts and deletes by key | It lands beside those. Beside partial upserts the same stand-in landed 0 times of 6 |
| Tell a partial upsert's columns by comparing its row with the old one | Wrong: a value that is given as it was must still overrule the statement's. Never built |
| **The same, and a record of what each key was given** | Chosen |

## Two hints in the log

`omitted` says which fields each key of an upsert was not given. The statement reads its own row and the upsert's, lays the given values over its own, and replaces the upsert's row. Several upserts of a key are laid in turn, since a null struct between two of them takes the kept fields with it.
The log's `kept` could not serve. It has only the columns that all rows kept, and only if old values had to be copied. Most upserts are of one kind, which takes a few bytes. Mixed ones take a byte for each key.

`searched` has the bounds of a commit's conditions. The first design had none, and so had to refuse a write with new rows for any delete or update that it missed, even of another key. Conditions that name only keys store no value, since claims cover them.

A commit that lacks either hint only causes a refusal. So does a row that the statement deletes and a partial upsert then gives: the true order would leave nulls in a row that the stream believes whole.

## What lands

A table of 100,000 rows lay in a folder, and its source had nine in ten of those keys. A stream into each upserted 20 random keys, and then rested for 20 ms. Each job had six tries, and the cells count those that landed.

| Streams | Merge, before | After | Purge by `NOT IN`, before | After | Sync, before | After |
|---|--:|--:|--:|--:|--:|--:|
| Whole rows | 6 | 6 | 2 | 6 | 0 | 6 |
| One column, of the source's keys | 6 | 6 | 6 | 6 | 0 | 6 |
| One column, of any key | 6 | 6 | 5 | 4 | 0 | 0 |

Before is `e26faa0a`. A second run of it gave the same for whole rows, and 4 for the purge in the last line. Those merges landed by going by an old source. In the last line the streams give columns to rows that the job deletes, which refuses it.
**The two builds were not optimised alike, and the machine's load was over 100 on 32 cores,** so their times cannot be compared. The new one took up to seven times as long, and so met more upserts.

## Wrong guesses

- An `INSERT` that lost a race was also made again from newer sources, and so could insert nothing from an emptied one. It now keeps them too.
- A statement's snapshot found its tables by name, and its transaction then looked the names up again. They are now fixed with the snapshot.
- Comparing ids was not enough. A source that is renamed away has no new commit, while its namesake gets the new parents. So a lost name counts as a change.

## Where it meets other features

- **Keys.** A merge that stays ahead reads the keys of appended rows, and is refused if it would double one. If a key had two rows and the statement changed only one, a later partial upsert is laid over that one.
- **Columns.** A change of the target's columns starts a statement again, which a changed source refuses. A new column of a source is no change.
- **Serializable tables** refuse, since a third write may have read the table between the stream's commit and the statement's.
- **Compaction** moves no row id, and is passed over in both tables. A source whose commits have expired counts as changed.
- **Subscribers** see the statement's commit at its own version, with the upsert's row as the old one.
- **Erasure.** `searched` holds values of a condition, as an overwrite's range always has, and leaves with its segment.
- **Spark and Java** never redo a statement, and commit against the version that it read. With `onConflict` set to `yield` they stay ahead by the same code. Java's own `update` and `delete` have no source.

It stays snapshot isolation. If no commit touches what a statement read, it is saved at its first try, and a racing condition that matched no row does not see its new rows. [That was later closed](all-that-a-write-has-read.md).

## Tests

`test_one_snapshot.py` draws the rivals of six statements from a seed, lets them in ahead of the statement's puts, and looks for one snapshot that explains the rows. It also demands a landing wherever the rule does. The previous release fails 10 of its 120 cases.
The simulation has a stand-in source, and runs the shipped `Ahead` on its rows.
Its checker catches a statement that keeps a replaced row. Two more mutants, one that doubles an appended key and one that is saved past a commit which no pass saw, were not caught in two minutes of an unoptimised build, and were not kept. [A scripted test](reviews/one-snapshot-and-one-place.md#the-tests-that-changed) fails for each.
