# A paused copier erased a live table

**Found by** an independent test of backups, run by a model.

**How it showed.** A copier was frozen after its round. A new table was backed up, the backup was taken over, and the original purged the table. The copier woke and erased it from the new lake.

**Cause.** It compared a fresh listing, and the original's present floors, with its stale catalog. Staged segments were deleted by the same test.

**Fix.** It erases only a table whose log was gone before its cut, and that the saved cut does not know. It cleans only behind a head of its own round.

**Test.** `a_copier_that_wakes_destroys_nothing` in `crates/ledgerline/tests/tables/backup`.

**Cost.** One more listing a round, and one get for each log that is cleaned.
