# Just after an undrop, a table could not be pinned or compacted

**Found by** an independent test of commits, run by a model.

**Showed.** For half a second both said that the table did not exist, though reads succeeded.

**Cause.** The committer went by a state whose undrop was still queued.

**Fix.** A pin or a reservation of a dropped table waits for a queued definition's verdict.

**Test.** `test_a_table_can_be_pinned_as_soon_as_it_is_undropped`.

**Cost.** None.
