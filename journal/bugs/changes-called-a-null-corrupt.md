# `changes` called a sound file corrupt at a restore

**Found by** an independent test of moving in, run by a model.

**Showed.** The source made a column optional and wrote a null. After a restore to before that, `changes` and subscribers got `CorruptError`.

**Cause.** The rows that the restore took away were read as if the column had always been required.

**Fix.** A column of the changes is nullable if it was in any of their versions.

**Test.** `test_the_changes_of_a_restore_may_hold_a_null_in_a_column_that_is_required_again`.
