# The mirror of PostgreSQL kept stale values in a generated column

**Found by** two independent checks, of the connectors and of other programs' contracts, run by models.

**Showed.** After an update the lake had `boxes = 5` beside `kg = 10`, where the database had 50. New rows had null.

**Cause.** PostgreSQL does not replicate such a column, so only the snapshot has it. The sink took the later events for partial rows. A dropped column and a composite type went the same way.

**Fix.** An event [must have every column of its table](../connect-follows-its-source.md#columns-that-events-lack), but for those that were added to the table ahead of the source, and those in `lake.unsent.columns`.

**Test.** `generatedColumnsStopTheTask`, `columnsThatAreAddedHideNoneThatIsDropped` and `columnsMayBeAddedAheadOfTheSourceButNotOutliveIt`.

**Cost.** One more offset for each partition. A table with columns of its own needs the setting.
