# What a restore does to the places of jobs

## The problem

A table keeps three kinds of *place* beside its rows: a named writer's last batch, a writer's offsets, and the place of a subscriber whose output it is. A restore took the rows back and left the places.
So a mended job that sent batch 1 again was told that it was saved, `claim_writer` resumed after batches that were gone, and a stage skipped rows for good. None of them got an error.
A backup and a repair make the same mistake from the other side: they give a version's number to another commit, and a connector's checkpoint had only the number.

## Naming a commit

A place is a version and that commit's time, as subscribers' places were already. `check_place` is now the one call that judges it, and it names the last version that both histories share.
The commit's id would serve too, but a view, a commit and a follower all have the time for nothing, and the id needs the log's segment, which may be trimmed. Times are in microseconds and rise, so the two histories could share one only under a clock that is ahead.

## Options for a restore

Only the last was built. The others were dropped on paper, for these reasons.

| Option | Why not |
|---|---|
| Refuse the restore while any job has a later place, as a replace does | Beside 400 streams it takes 400 resets, and a reset forgets the batches that the restore keeps |
| Look for a restore in history at each repeat, with no new bytes | It forgets once the restore expires, and says nothing of a writer that goes on with its next batch. Offsets have no version to look for. It stays as the check for restores that older releases made |
| Take the places back with the rows, and let jobs go on by themselves | A running writer goes on with its own next number, and skips the batches between. A stage that writes two tables would redo its work, and double it in the table that has yet to be restored |
| Take them back and stop the jobs | Flink and Connect already have ways to write rows again, which go by the place that the table holds. Those ways would have broken |
| **Leave the places, note the earlier ones, and stop the jobs** | |

So a restore lists each job whose place differs from that at its target, and the log refuses what would carry that job further. One commit resumes them all, either back at the earlier places or without the undone work.
A job that goes back by itself needs no command: a writer that sends the very next batch, or a connector that removes its offsets. Restoring the version before a restore finds no place that differs, and so ends the stops.

The places at the target come from the checkpoint before it and the commits since, through the function that replay itself uses. A table that has never had a job pays one more read of its head.

## The race that the first design missed

An append that races a restore outlives it. If batch 3 is undone and batch 4 outlives the restore, no single place fits the rows: going on after 2 doubles 4, and going on after 4 loses 3. Beside many streams that happens every time.

| Option | Why not |
|---|---|
| Keep ranges of undone batches | Offsets, and writers whose batches are cut otherwise after a restart, cannot skip a range in the middle |
| Stop the writers first, by a record of their own | A restore that is then refused, or killed, has stopped 400 streams for nothing |
| Have any such append refuse the restore | It would never land |
| **Undo those appends too** | |

The restore now goes through the loop that statements use. It reads everything, so each append refuses it, and a pass kills the rows of the stopped jobs' appends by their ids. The last pass takes the table's lock. A pass reads the table's files again only after a compaction or a resolve. Other appends still outlive it.

One more race was found by the catalog's existing tests. A restore that undoes an earlier one stops nobody, so it let appends pass. If a stopped writer saved its batch again meanwhile, the table had it twice. A restore that finds any job stopped now sees every append too, and gives up if a stop has ended.

## Older releases

Only a table in which a restore has stopped a job takes up the writer feature `stopped-jobs`. Release 0.4.0 then reads it and refuses to write. The refusal of a stopped job is stored as `unsupported`, which every release can decode.
The feature is recorded just before the restore is sent, so a restore that then conflicts has still shut that release out.

## What it costs

400 threads each appended a batch a second under a name of its own, to a store of three local nodes. A restore by the command took 2.7 s, was raced by 681 commits, and stopped all 400. One `resume` took 0.45 s, and after the writers had sent their batches again the table had each row once.
That was one run of an unoptimised build on an overloaded machine, so it shows only that this is practical. It was not timed against the last release.

| Job, after a restore | Landed before | Lands now |
|---|---|---|
| One with no work after the restored version, or a stage whose source was restored | Yes | Yes |
| A writer that sends its undone batches again, numbered without gaps | It was told so, and saved nothing | Yes |
| Any other whose work was undone | Yes, without the undone rows | Not until `resume`: 0 of 400 before it, and 400 of 400 after |

A commit to a table with no stopped job makes no more requests than before.

## A job's other tables

A stage that writes several tables has its place in one, and so has a writer whose name is on one table of its transaction. Nothing in the others named the job. Only the last of these ways was built.

| Option | Why not |
|---|---|
| Look at the undone transactions when restoring, and refuse until the job's own table is restored | It costs commits nothing, and covers earlier releases' history. But two jobs that write each other's tables could never be restored, a replace cannot see expired history, and the only way to keep the job's place would be to reset it |
| Copy the writer's batch to each table | Each copy would judge repeats by itself. A repeat from before the upgrade would be refused, and so would a writer that was reset in its own table |
| An offset in each table | A move must say where the offset stands, so each new process would read each table first |
| A new field in a change | Relays and checkpoints of the last release would drop it |
| **A batch of a second writer, whose sequence means nothing** | |

That *feeder* is a named writer like any other, so the log's rules, the race with a restore and the refusal of a replace needed no change, and 0.4.0 keeps it in its checkpoints. Its sequence is the time, which is nearly always above the last. If it is not, the log calls it a replay, and the writer reads the table and sends the next number. No caller ever sees that replay.

A stop must not end with a `resume` that leaves the job's real place where it was, or `resume` would promise work that nobody does again. So both `resume` and the job itself look for the commits that the feeder has lost, and ask whether restores of the job's own table have undone them all.
At first they asked only of the first such commit. That was wrong once the work had been done again, since it then has two commits, and the first is undone in both tables for good.

That answer holds only until the job's own table brings the work back. So a restore that would bring back a job's transaction looks at that transaction's other tables, and is refused if one has it undone with no stop left to guard it.
To have `resume` wait until the job's own table is resumed would not do, since a restore can be undone after that too. To keep the feeder stopped through a `resume` would change the format.

| Job | Landed before | Lands now |
|---|---|---|
| Its transactions, with no restore, or after one that keeps its work | Yes | Yes, with the same requests |
| After all its tables were restored | Yes | Yes, with no further command |
| After only another table was restored | Yes, without the undone rows | Not until its own is restored, or `resume --skip`, or `reset_writer` |
| A replace of another table | Yes, without the job's rows | Not until `reset_writer` |

## What is left

- A restore of the table that holds a job's place does not mind its other tables. If they are not restored too, the job does that work in them twice.
- A restore looks at a job's other tables before it is sent, and not as part of its commit. From reading, a `resume` of one of them in that moment is missed.
- A pin does not keep the places of its version. Once that history has expired, the stopped jobs must be reset or skipped.
- A restore that an older release made is found only while it is retained, and only by a repeat of a batch.
- A racing upsert still refuses a restore, as before, even if its writer would be stopped.
- The model and the simulation have no stopped jobs yet. The rules are tested on the real programs, with racing threads and a proxy that holds the restore's commit.
