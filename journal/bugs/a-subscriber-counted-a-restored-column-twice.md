# A subscriber counted a restored column's values twice

**Found by** an independent test of subscribers, run by a model.

**Showed.** After `drop_column` and `restore`, a stage that keeps a sum had 40 kg for 20.

**Cause.** The drop gave no batch, and the restore's batch had only the restore, though its range had both.

**Fix.** A restore's batch takes in the changes of columns that the subscription passed since its last batch.

**Test.** `test_values_that_a_restore_brings_back_were_seen_to_go`.

**Cost.** Such a batch has each row twice more.

**Since.** [A subscription stops where a column's values go](../stopping-at-columns.md), which ends this bug and replaces the tests named here.
