# `repair` could never finish if a dropped table had lost a pin

**Found by** the seeded test of losses, written by a model.

**Showed.** It failed each time with "the table does not exist".

**Cause.** It pinned the version again, which a dropped table refuses.

**Fix.** Such a pin counts as lost, and can be given up.

**Test.** `whatever_the_lake_loses_a_repair_is_whole_or_refuses_and_the_backup_loses_nothing`.

**Cost.** None.
