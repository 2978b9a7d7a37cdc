# A subscriber that was started again saw values come back that it never saw go

**Found by** an independent test of subscribers, run by a model.

**Showed.** It was started again between `drop_column` and `restore`, and its sum had 40 kg for 20.

**Cause.** Its place had passed the drop, which changes no row, and only the first process knew that no batch had told of it.

**Fix.** The record keeps the version before such a drop until the next batch is done, and the subscriber resumes there.

**Left.** One that is given a batch in between sees only that the column has gone. The drop could give every row as an update to null, but each copy of the table would then be rewritten, and lose a column that it may mean to keep. A subscription with no name has only the version that it is given.

**Test.** `test_so_they_were_by_a_subscriber_that_is_started_again_in_between`. `test_a_sum_is_right_after_a_batch_between_the_drop_of_its_column_and_a_restore` is expected to fail.

**Cost.** Such a subscriber reads one more version, and the commits after it, when it starts.
