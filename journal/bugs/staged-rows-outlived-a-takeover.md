# Erased rows stayed in a backup that was taken over

**Found by** an independent test of backups, run by a model.

**How it showed.** A copier was killed before it saved its round. After a takeover, a purge and a full vacuum, the rows were still under `backup/staged/`.

**Cause.** Only copiers deleted there, and they refuse an ended backup.

**Fix.** A full sweep of an ended backup empties that folder.

**Test.** `a_full_sweep_empties_what_was_staged_in_a_backup_that_is_taken_over` in `crates/ledgerline/tests/tables/backup`.

**Cost.** One get in each full sweep, and a listing in a lake that was a backup.
