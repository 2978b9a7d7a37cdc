# Dropping a damaged table shut its sound backup

**Found by** a review of the design, by a model. An independent test confirmed it.

**How it showed.** After the next round the only sound copy of the table could not be read.

**Cause.** The copier took the floor `gone` of such a drop for a purge.

**Fix.** The copy stays as it is until the lake log forgets the table. Rounds list it, so that later times are refused and `verify` expects no later parts of it.

**Test.** `test_a_table_that_is_dropped_while_damaged_keeps_its_copy` in `python/tests/storage/test_backup_safety.py`.

**Cost.** None.
