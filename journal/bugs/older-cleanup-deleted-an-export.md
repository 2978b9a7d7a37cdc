# An older release's cleanup deleted a pinned export

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A vacuum of any release before 0.4.0 that was paused over the upgrade woke and deleted a whole export. With no fault, `export --pinned` succeeded before the upgrade, and the older release's next vacuum took it.

**Cause.** Exports lay in `iceberg/0-exports/`, and older cleaners delete all that sorts before the days' folders there. `export` never asked for the upgrade, since with `--pinned` it writes no segment.

**Fix.** Exports go to `exports/` in the table's home, which no older cleaner lists, and are refused until the upgrade. Those of 0.4.0 stay where they are, and go with their pins. To export that pin again puts it in the new place.

**Test.** `test_an_export_is_refused_before_the_upgrade_and_lies_where_no_older_cleaner_lists`, and the golden lake of 0.4.0 for the old place.

**Cost.** A vacuum makes one more listing for each table, beside that of the cache. A maintainer of 0.4.0 does not delete a new export whose pin has ended.
