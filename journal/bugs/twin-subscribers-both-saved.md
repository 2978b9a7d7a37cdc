# Two processes with one subscriber's name both saved a batch

**Found by** an independent test of pipelines, run by a model.

**Showed.** Batches were doubled after an `unsubscribe`, after an undrop of the output, and when one process called `done()` and the other `done(transaction)`. A stale process deleted its successor's place. A lone one was fenced on returning to an earlier output.

**Cause.** The place lay in two logs, and each way of saving compared only one.

**Fix.** [A place has one home at a time](../places.md), which is shut before the place leaves it.

**Test.** `each_way_of_saving_fences_each_other`, the two `a_commit_that_is_under_way_does_not_outlast_` tests, `a_lone_process_goes_back_and_forth_between_outputs` and `twins_work_on_each_row_once`.

**Cost.** Two glances at heads for each save. `done()` and `unsubscribe` make a version in the output, if there is one.
