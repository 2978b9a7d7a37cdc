# `changes` called a sound file corrupt after a column was widened, dropped and restored

**Showed.** In 3 of about 400 random histories of a table with nested columns: `CorruptError`, "Can't cast value".

**Cause.** Files keep a dropped column's wide values, and were read with the narrow column that the restore brought back. Only the columns just before the restore were checked, and they no longer had it.
Old rows were made null in such a column after they were read, and not at all in a member of a struct.

**Fix.** Before a restore, rows are read without the fields that their version lacked. Every definition in the range is checked, and one that is wider gives the usual refusal.

**Test.** `test_changes_across_a_column_that_was_widened_dropped_and_restored`.

**Cost.** A range with a restore in it reads its commits up to that one twice.
