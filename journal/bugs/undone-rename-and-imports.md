# A rename that was undone shut engines out of a table with imported files

**Showed.** PyIceberg renamed a column and gave it its name back. The second commit was saved but answered as unknown, and every later load was refused, since "a column's name was reused".

**Cause.** A field that took back its own name counted as one that took another's.

**Fix.** Only another field's former name sets `reads_from_revision`. Tables on which it was set stay so.

**Test.** `test_a_rename_that_is_undone_leaves_imported_files_readable`.

**Cost.** None.
