# Flink refuses by name what it cannot promise

About 1,550 lines of the connector changed the operators that Flink's planner had made. Each change ended one wrong result, and the last ones [broke jobs that had been right](bugs/flink-first-row-was-planned-as-inserts.md). So no operator is changed any more for a new case. `LakeJobs.check` sees each job whole, and refuses the shapes that could be wrong.

A refusal could strand a savepoint, as [an earlier one did](bugs/flink-refused-extremes-stranded-savepoints.md): most remedies change the graph. So each hazard has a name, and the one setting `ledgerline.allow` runs the job as it was, with the same operators. A hint for each sink was considered, but half of these hazards have no lake's table to put one on.

No existing change of an operator could go. Each has tests of jobs that are right today, which a refusal would stop.

## Tables that would commit apart

A stream with no checkpoints committed each table as its input ended. To refuse it would have stopped every small statement set, since streaming is Flink's default mode. `JointEnd` could already save such sinks together, and had not done so only to keep the job's savepoints. Now it does, and it is the savepoint that is refused. Two sinks for one table were two commits. Now the first sink's writer saves the rows of both, which is enough to find a repeat, since the transaction is whole.

What cannot be joined is refused: a sink that never ends or makes its table, a start from a savepoint, over 100 tables, and a cluster that recovers batch jobs. Only the JobManager knows the last, so that refusal comes when the first sink ends, before anything is saved.

## Jobs that were never seen

A `JobGraph` that a program sends by itself passed no check. Now every source and sink fails as it opens unless its job was checked, and such a program calls `LakeJobs.check`. A sink could tell that some unseen jobs are safe, but a source cannot know what follows it, so there is one rule for both.

## Unlisted columns

Behind an aggregate, an outer join, a rank, a computed key or a filter of old rows, a key that goes and comes back looks like an update. The sink must then keep its unlisted values, and whether it does depends on where the checkpoint falls. No run-time check can tell the two apart.

To refuse every such operator would stop sums of appends, which never lose a key. So the sink also goes by the kinds of rows that the planner says its query gives. A wrong guess was that every filter must be refused. Flink 2.1 moves a filter of upserts into its `ChangelogNormalize`, which gives a true delete, so those jobs are exact. Every join of updates is refused, although one on the two keys alone is right: the graph does not say which equalities are on keys.

A column that is added while a job runs escaped that refusal. It also escaped the two changes that only a plan with unlisted columns gets: no mini-batch of a source's upserts, and aligned checkpoints.
So a sink with any such plan looks at its table before it sends on a checkpoint's rows. The native library compares ids of columns, since a running sink survives a rename, and a count would miss a drop and an addition.

| Fail when | |
|---|---|
| A column is added | Stops the usual way to widen a job, which is to add the column and then deploy the new query. Not built |
| A key's retraction is followed by its row | A mini-batch has folded those before the sink sees them. Not built |
| The new column has a value | Chosen. An empty column has nothing to keep or lose, and a value that comes after the look is newer than the checkpoint's rows |

It costs each such subtask one read of the table's latest version for a checkpoint with rows, and a count while there is a new column. That was not timed. `AddedColumnsTest` has the cases.

## Shapes that Flink gets wrong

| Shape | Refused unless | Why not narrower |
|---|---|---|
| `ROW_NUMBER() = 1` that is planned as inserts | Every path leads, by projections alone, to a sink whose key depends only on the partition | Whether a row is ever displaced shows only in the data, and [a guard on the rows failed right jobs too](bugs/flink-guard-of-first-rows-failed-right-jobs.md) |
| A Top-N that a lake's sink shares with another sink that has a key | | The graph does not say whether that sink passes over `UPDATE_BEFORE` |
| `RANK()` and `DENSE_RANK()` with no limit | | The guess was that only an order by other than time is wrong. By event time, three rows also got the ranks 2, 2 and 3 |
| A condition on the time of a deduplication by event time | | Its old rows [must carry the new time](bugs/flink-join-behind-a-versioned-view.md) |
| A union's branch that keeps state or gives changes, and is dealt out to another number of subtasks | It has one subtask. All its rows then go to one, whatever it is | |
| Endless queries that lead from a table with a key back to it | | |

The graph lacks the key of another connector's sink. Its `NOT NULL` fields include the key, so the first shape passes if they all depend only on the partition. That keeps the usual deduplication into Kafka running. It also passes a sink with no key whose only such fields are the partition, which stays a known issue. Flink's lineage has each sink's table, but no link to its operator.

The fields of a step are read from its description, in which Flink escapes nothing. So an apostrophe in a constant, or a lone bracket in a name, cut the list short, and the job passed. Now the list must have one item for each field of the step's rows, and otherwise every field counts as unsafe. A condition is searched as plain text. A partition such as `st.id` is worked out ahead of the rank and again behind it, so the same expression counts as the partition if its columns keep their names.

Two faults cannot be refused. A row that leaves a `HAVING` reaches another connector's sink only as `UPDATE_BEFORE`, and a constant that is too large reaches ours as a null. `FlinksOwnFaultsTest` shows both with no lake. Two jobs that copy tables into each other are blind upserts to the lake, like any others.

`RefusalsTest`, `FirstRowsTest` and `UnionsTest` have the refusals, and the jobs that are much like them and still run. `GoldenTest` restores what the two earlier releases stored.
