# A backup copied damaged rows, and kept them after the lake was mended

**Found by** a review of the design, by a model. An independent test confirmed it.

**How it showed.** With one bit flipped in a data file, `backup` succeeded and its table could not be read.

**Cause.** Only lengths and the frames of segments and roots were checked, and nothing was copied twice.

**Fix.** Every object is checked before it is written. A backup that an earlier release made is verified once, and what is damaged is copied again.

**Test.** `whatever_the_lake_has_lost_or_damaged_a_backup_that_succeeds_is_whole` in `crates/ledgerline/tests/tables/backup`. Also `what_an_earlier_release_copied_damaged_is_copied_again`.

**Cost.** The copier decodes each data file, with no more requests. An older backup is read in full once.
