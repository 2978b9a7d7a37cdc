# A damaged dropped table stopped backups

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** If a table's log was damaged or lost after its drop, `vacuum`, `verify` and `backup` failed until its retention was over. `drop` and `undrop` refused it. `repair` failed on damage, and reported success if the whole log was lost.

**Cause.** Only `drop` could shut a damaged log before its purge, and it needs a name. `repair` passed over a dropped table with an empty log, as if that had been purged.

**Open.** Nothing gives up a dropped table.

**Test.** `python/tests/storage/test_damaged_after_a_drop.py`.
