# A repair left a table whose commits had no sets

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A vacuum was killed after it had deleted sets, and its segments were then lost. `repair` succeeded, and the table could not be read.

**Cause.** Only the lost segments named the checkpoint that stood in for those sets, and a repair looked only for data files.

**Fix.** A vacuum deletes sets after it has published the floor, which names that checkpoint too. A repair looks for sets. It expires the versions before the first checkpoint that does without the missing ones. With no such checkpoint, as an earlier release's vacuum can leave it, it names them and fails.

**Test.** `a_vacuum_may_die_at_any_write_and_then_lose_its_segments` and `a_repair_expires_the_versions_that_lack_sets_or_else_names_those`.

**Cost.** If a vacuum dies just after its floor, those sets stay until their grace is over. A repair lists each table's sets.
