# A subscriber that was started again saw values come back that it never saw go

**Found by** an independent test of subscribers, run by a model.

**Showed.** It was started again between `drop_column` and `restore`, and its sum had 40 kg for 20.

**Cause.** Its place had passed the drop, which changes no row, and only the first process knew that no batch had told of it.

**Fix.** The record keeps the version before such a drop until the next batch is done, and the subscriber resumes there. If that version has expired, one with old rows gets `ExpiredError` at a commit that brings back the field.

**Left.** One that is given a batch in between sees only that the column has gone. The drop could give every row as an update to null, but each copy of the table would then be rewritten, and lose a column that it may mean to keep. To tell of the drop only at the restore would take the values twice from a program that has reset its sum, as the manual says to.

A subscription with no name has only the version that it is given. Keeping `passed()` before the drop was tried and undone, since a Flink job's checkpoint then expired after a plain `DROP COLUMN` on a quiet table.

The `ExpiredError` is needless if the field was dropped before the last batch, or had no values. Only the expired version could tell.

**Test.** `test_so_they_were_by_a_subscriber_that_is_started_again_in_between`, `test_one_that_can_no_longer_be_told_is_refused_only_if_the_column_returns` and `one_with_old_rows_passes_the_drop_of_a_column`. `one_with_no_name_that_resumes_where_it_has_passed_sees_a_restored_columns_values_go` and `test_a_sum_is_right_after_a_batch_between_the_drop_of_its_column_and_a_restore` are expected to fail.

**Cost.** Such a subscriber reads one more version, and the commits after it, when it starts.

**Since.** [A subscription stops where a column's values go](../stopping-at-columns.md), which ends this bug and replaces the tests named here.
