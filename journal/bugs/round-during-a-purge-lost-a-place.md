# A round during a purge lost a subscriber's place

**Found by** an independent test of backups, run by a model.

**Showed.** A subscriber whose output was purged while a round ran got `ExpiredError` in the backup, though not in the original.

**Cause.** The round had the output as gone, but its cut came before the record that handed the place back.

**Fix.** A table that names an output which is gone is staged to its head once more, for another cut.

**Test.** `a_round_that_a_purge_overtakes_has_the_places_that_it_handed_back` in `crates/ledgerline/tests/tables/backup/pauses.rs`.

**Cost.** One more cut in such a round.
