# A damaged dropped table stopped backups

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** If a table's log was damaged or lost after its drop, `vacuum`, `verify` and `backup` failed until its retention was over. `drop` and `undrop` refused it. `repair` failed on damage, and reported success if the whole log was lost.

**Cause.** Only `drop` could shut a damaged log before its purge, and it needs a name. `repair` passed over a dropped table with an empty log, as if that had been purged.

**Fix.** `repair` refuses, and offers `--give-up` with the table's id, and with that of each pin and subscriber that needs it. It then dates the drop anew, which bars an undrop, and shuts the log as a drop of a damaged table does. The files, and a backup's sound copy, stay for one more retention. Given the id, it also verifies the table, so one with a damaged data file can be given up too. A sound table is left alone.

**Cost.** A repair rehearses once more for each damaged dropped table, and takes over a second to be sure that a log is wholly lost.

If the lake log had lost segments too, `repair` still failed at a dropped table's damaged log. It now [offers that table](../repair-plan.md#a-damaged-log), and says that an undrop may be among the losses.

**Open.** Without the id, `repair` does not notice a damaged data file or receipt, as in any table; `verify` does.

**Test.** `python/tests/storage/test_damaged_after_a_drop.py`.
