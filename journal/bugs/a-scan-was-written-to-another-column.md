# An overwrite from a scan put its values in another column

**Found by** an independent test of writes, run by a model.

**Showed.** Between `t.scan()` and `t.overwrite` of it, `kg` was renamed to `net` and a new `kg` was added. The values went to the new column, and `net` became null.

**Cause.** The write looked for changes of rows since the scan's version, and not for changes of names.

**Fix.** An overwrite or a change by key is refused if a name, of a column or of a member, means another field than in the version that its rows came from.

**Test.** `test_a_write_from_a_scan_minds_a_name_that_another_column_has_taken`.

**Cost.** None.
