# Damage to an adopted file gave a row that was never written

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** One bad bit in an adopted file of 800 kB changed a value, with no error.

**Cause.** Its seal covered only its last 128 KiB, and damage changes no date.

**Fix.** `adopt` reads each new file through, and its seal gets the checksums of its parts, as an import's has. Files that were adopted without them stay so until a compaction rewrites them.

**Test.** `test_a_damaged_adopted_file_gives_no_wrong_row`.

**Cost.** Adopting takes time by the new files' bytes, and readers fetch whole parts of up to 4 MiB. At 4 bytes for each MiB, one commit holds the checksums of about 10 TB. `LEDGERLINE_ADOPT_ENDS_ONLY=1` gives up the fix and these costs.
