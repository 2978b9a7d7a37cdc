# `changes` called a sound file corrupt after a column was widened, dropped and restored

**Showed.** In 3 of about 400 random histories of a table with nested columns: `CorruptError`, "Can't cast value".

**Cause.** Files keep a dropped column's wide values, and were read with the narrow column that the restore brought back. Only the columns just before the restore were checked, and they no longer had it.

**Fix.** Every definition in the range is checked, and one that is wider gives the usual refusal. A range that begins after the drop can be read, as [rows show only what their version had](changes-missed-a-restored-column.md).

**Test.** `test_changes_across_a_column_that_was_widened_dropped_and_restored`.

**Cost.** A range with a restore in it reads its commits up to that one twice, where it opened one version for each restore.
