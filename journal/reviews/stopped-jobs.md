# Stopped jobs, and subscribers' calls

A model that wrote none of it read [what a restore does to jobs](../stopped-jobs.md) and the fixes to subscribers and pins, and tried them on an optimised build with a store of one node. The machine was overloaded.

## Found and fixed

- [Every poll failed on Python 3.10](../bugs/no-poll-on-python-3-10.md).
- [A resumed stage went on from a later place](../bugs/a-resumed-stage-kept-a-later-start.md), in two ways.
- [A writer skipped batches after a second restore](../bugs/a-claim-outlived-its-stop.md). Only the load found this. The others came from reading.
- [A batch was doubled behind a queued restore](../bugs/a-batch-was-doubled-behind-a-queued-restore.md).
- [`resume --skip` skipped a job that it did not list](../bugs/a-resume-skipped-an-unlisted-job.md).
- [A batch that had come back was denied](../bugs/a-batch-that-came-back-was-denied.md).
- [An idle stage spoilt its resumed place](../bugs/an-idle-stage-spoilt-its-resumed-place.md).
- [`repair` took a stopped stage for damage](../bugs/repair-took-a-stopped-stage-for-damage.md).

## Left open

The first four have expected failures. None of their remedies was tried.

| What | What a fix needs |
|---|---|
| A stage skips undone rows if its name began again and has saved nothing since. So it does if its record got a later start, and the restore goes back before its first work | The output must keep where a name's work in it began. A record has only one version, which moves |
| A stage that has passed a compaction cannot be resumed at its start. It gets `ExpiredError` | The same |
| An instance claims during a stop, and the restore is undone. Its first batches pass for repeats, though it may have put other rows in them | Shutting it out is not enough, since an earlier instance's batch counts as its own. The table must remember what it told the claim |
| A batch that outlived an older release's restore is called undone, and the advice would double it | A look at the restored version's rows, as the catalog makes |
| After an `unpin` that is stopped part of the way, a pin's versions stay until six hours after it was made. Meanwhile `repair` reports a pin with no name | Cleanup cannot tell it from a pin that has yet to be named. Nothing is lost |

## What held

- **Load.** Twelve named writers and three stages wrote one table through two relays, beside a maintainer, compactions, a process that restored to recent versions and another that resumed. Every few seconds one process was killed or frozen. In each version that was read, each job's rows had to be a prefix of its input, once each.
  Two runs of 80 s made 8,354 versions, with 90 restores, 844 stops and 60 faults. One run was clean, and the other found the writer that skipped. With the fix, a run of 150 s with that seed broke no rule in 6,299 versions, 74 restores and 60 faults. A seed does not fix the timing. At its end the stages were up to 11 rows behind after 12 s, with their places right. Why they were slow is not known.
- **A model of one writer** met 5,300 random sends, repeats, restores to any version, resumes and skips, with no difference.
- **Release 0.4.0** read and verified a table with stopped jobs. It refused to write, claim, restore, pin, rename, drop, vacuum, maintain or back up that table, and harmed nothing. Its backup and its vacuum of the whole lake then fail.
  As a relay it saved nothing there. A writer that was left to choose went round it, and one that was told to use only relays got `CommitUnknownError`.
  It still gives the old answers where it only reads: `writer_state`, and the first commit for a repeat whose rows do not fit the table.
- A backup kept the stops, and the jobs resumed exactly in it.

The store's own nodes met no fault, no repair followed a real loss, and Spark, Flink and Connect were not run.

## The tests that those fixes changed

| Test | As strict as before? |
|---|---|
| The catalog's races | Where a stream skipped undone batches they now ask for a refusal, and still for each row once. But no case was left of a stream's batch that outlives a restore. `test_a_streams_batch_that_outlived_a_racing_restore_is_not_saved_again` is that case again, and passes |
| A restore's copy of an imported file | Yes. It counts the copy's rows in the files, since history now counts otherwise |
| The table model's note that a restore copied a file | Yes. Only new files count in `bytes_added` |
| The black-box check's publishers | Yes. They skip after each restore, and are judged as before. So they never resend an undone batch |
| Its list of errors | Yes. The same error of the same call has a second wording |
| The simulation's streams | **No.** They believe any refusal which says that a restore undid the batch, and nothing checks that it did. So they would miss the false refusal above. The simulation still has no stopped jobs |
