# After a takeover, the copy of a damaged table showed half a transaction

**Found by** an independent test of backups, run by a model.

**Showed.** A table was dropped as damaged, so its copy stopped at an earlier round. Once the backup was taken over, a snapshot at a later past time had that table's old rows beside the others' new ones.

**Cause.** The copy's own log has no drop. Only the code that closes a past time knew that it had stopped, and only while the lake was a backup.

**Fix.** Every view checks the time at which its log stopped. Such a log confirms no name and takes no segment. Cleanup keeps the verdicts that it needs, and purges it after the usual retention. If the original has trimmed such a verdict, the copy stops before that transaction.

**Test.** `test_a_stopped_copy_never_passes_for_a_later_table` in `python/tests/storage/test_backup_safety.py`, and `crates/ledgerline/tests/tables/backup/stopped.rs`.

**Cost.** If the copy has a part with no note, the lake log is not trimmed until the copy is purged.
