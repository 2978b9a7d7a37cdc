# A repair had nothing to do when a purged table lost its folder

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `verify` and new backups failed for the table's first segment, while `repair` said that there was nothing to repair.

**Cause.** The lake's log still had the table's verdicts, and the floor that marks its purge was gone. `repair` wrote that floor again only beside the purge's list of kept positions.

**Fix.** If the lake's log has the record of a purge and a verdict of that table, and the table's log is empty, the repair writes the list and the floor again. It does not in a backup, whose copier may have yet to purge the table.

**Test.** `test_a_lake_goes_on_without_a_purged_tables_folder`.

**Cost.** A repair reads the lake's log once more, and the floors of each table whose purge is in it.
