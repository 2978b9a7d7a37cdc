# All that a write has read

**Problem.** [A statement reads its sources once](one-snapshot.md), but views, replaces and inserts had come in beside that rule. Independent tests lost rows through each: a view was no source, a replace had a loop of its own, and an insert was blind whatever it had read.

**Rule.** A write has one snapshot of its table, its sources and its views. If its table changes in a way that it depends on, it goes on only while the rest is unchanged. It never takes a second snapshot once it has read a row.

## A delete that matched no row

An erasure deletes a person from a staging table and then from its target. A merge that has read the staging table is about to insert that person, so the second delete matches nothing, and no rule of the committer saw it.

| Option | Why not |
|---|---|
| Look at the sources just before the commit | Both deletes can come between the look and the put |
| Make each source a part of the commit | Every such statement becomes a transaction, writes to its sources' logs, and is refused for any busy source |
| Always commit under the table's lock | Two more round trips on a first try, and other writers wait |

So a request may say `minds_conditions`, and the committer then compares its rows with the `searched` bounds that commits already have. That adds no round to a first try. It only adds refusals, which a pass answers, and it is stored in no record. Write sets keep no conditions, so such a write that is far behind reads the log itself, [where a commit has some](bugs/a-merge-from-a-table-read-every-commit-that-it-had-missed.md).
The rule is in the `admit` that the model and the simulation run, and the simulation's statements that stay ahead set the flag. No model has a source, so only the sweep below checks what the rule is for.

## An upsert from a table

It cannot stay ahead as a merge does without finding its old rows, which is what it exists to avoid. Two cheap checks are each sound alone: that its keys are unchanged, or that its sources are. It tries the first, and then the second, so only a change of both refuses it.

## Views in a transaction

To join a view as a table would have given fitting and checking for free. But a write from tables that were read apart is tried on other snapshots, and those cannot have other texts. So the transaction keeps the first text, and its commit checks that the text and the tables were there together.

## The sweep

`python/tests/sql/test_races.py` races each kind of write with each kind of rival, and judges by serial runs in memory. Its first run found that [an overwrite](bugs/an-overwrite-brought-back-an-erased-row.md) had the merge's fault too.
Its first judge let any insert land late with rows that it had read early, as an append may. That was a wrong guess, and hid [the upsert's fault](bugs/an-upsert-from-a-table-undid-a-correction.md). Now only a delete that names no key is so excused.

## How often jobs land

`journal/runs/jobs-beside-streams.py` runs each job 15 times on a folder. Meanwhile a stream appends to its source, upserts keys of `t` and deletes by a condition there, every 10 ms in turn.

| Job | 0.4.0 | Now |
|---|--:|--:|
| A merge into `t` from a view of the busy source | 15 | 15 |
| An insert of new keys into `t` | 15 | 15 |
| An upsert into `t` from a quiet table | 15 | 15 |
| An upsert into `t` from the busy source, of the stream's keys | 15 | 10 |
| An overwrite, a replace and a transaction of a quiet table, from the busy source | 15 each | 15 each |

The upserts that are refused are those that could have undone a correction. A merge does the same job, and lands.
The changes are untimed: the two builds had different optimisation, on a machine with three times as much work as cores.
