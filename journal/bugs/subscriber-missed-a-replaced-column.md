# A subscriber never saw values go when a new column took their name

**Found by** an independent test of subscribers, run by a model.

**Showed.** After `DROP COLUMN kg, ADD COLUMN kg` and an append of 5 kg, a sum had 25 kg for 5. A restore of the old column likewise left the new one's values in it.

**Cause.** Changes go by the ids of fields, and a subscriber sees only names. No batch lacked the column.

**Tried.** The commit that took the name made a batch, in which each old value was updated to null (`c4925a32`). A stage that copies an append-only table then copied each old row twice more, so that was kept only for subscribers with old rows (`6958c711`).

An independent black-box check, run by a model, then showed two new bugs. The updates came in the columns of a later version, which breaks a promise. And a named subscriber that had passed the drop got `ExpiredError` for good, once the version before it had expired, though its place was retained. Plain use was enough for both, so the fix was undone.

**Test.** `test_values_are_seen_to_go_when_a_new_column_takes_their_name` and its twin for a restored column are expected to fail. `test_a_copy_gets_no_row_again_when_a_new_column_takes_a_name` and `test_one_that_can_no_longer_be_told_is_refused_only_if_the_column_returns` fail with the fix that was undone.

**Since.** [A subscription stops where a column's values go](../stopping-at-columns.md), which ends this bug and replaces the tests named here.
