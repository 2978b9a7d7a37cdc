# A job went on after a restore or a replace of a table that did not hold its place

**Found by** an independent test of stopped jobs, run by a model.

**Showed.** A stage copied each batch to `silver` and `audit`, and its place lay in `silver`. After a restore of `audit` it went on with no error, and `audit` lacked those rows for good. So did a writer whose name was on one table of its transaction, and its repeat of an undone batch was called saved. A replace of `audit` was not refused.

**Cause.** Nothing in `audit` named the job.

**Fix.** Such a transaction gives each other table a batch of a *feeder*, a named writer that stands for the job. A restore stops it like any writer, and a replace is refused for it. It goes on once the job's own table has been restored as far, or at the operator's word. [The design](../stopped-jobs.md#a-jobs-other-tables) has the options.

**Test.** `python/tests/api/test_feeders.py`, for a writer and for a stage.

**Cost.** No request, and about 70 bytes in each such commit. A repeat reads the head of each table. A replace of such a table is refused until `reset_writer` is called on it, even if the job has ended.

**Two holes in that fix** were found by an independent test of it, run by a model. Each left `audit` with the rows 1 and 3, where the job's own table had 1, 2 and 3.

- Both tables were restored, the job did its work again, and `audit` alone was restored once more. The check looked only at the feeder's first lost commit, which the first restore had undone in both. It now looks at them all, and so reads all of the undone commits once. The test is `test_a_feeder_that_has_done_its_work_again_is_stopped_by_a_second_restore`.
- Both were restored, `audit` was resumed, and the other restore was undone. No stop was left to check anything. That undoing is now refused until the restore of `audit` is undone, or the job is reset there. Only a restore that undoes another reads those other tables. The test is `test_a_resumed_feeder_skips_nothing_once_the_restore_of_its_home_is_undone`.
