# A damaged table's copy in an old backup was refused at times that it had

**Found by** an independent test of backups, run by a model.

**Showed.** In a backup that an earlier release had made, a read between the table's last commit and the last run raised `UnavailableError`.

**Cause.** Such a round has no time, and the copier took that of the table's last commit.

**Fix.** The store's date on the round stands in, as it does for readers, up to the first transaction that the copy lacks.

**Test.** `one_that_an_earlier_release_made_has_the_times_before_its_round` in `crates/ledgerline/tests/tables/backup/stopped.rs`.

**Cost.** One get, once.
