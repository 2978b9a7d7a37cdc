# A repair refused a floor that no fence told of

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `repair` failed with `CorruptError` if a purged table's last floor was damaged, or if a floor was lost together with its vacuum's segments.

**Cause.** It found the highest floor only by the fence in a log that it could read.

**Fix.** A purge is known by what it leaves: its list of kept positions, and no bookmark or segment. Otherwise, if the hint counts a floor that is missing, or the last was damaged, the floor goes at the oldest checkpoint that is left. Every segment under it must be gone.

**Left.** It still refuses if the hint is lost too, if the vacuum had trimmed only some of those segments, or if the table was dropped as damaged and awaits its purge.

**Test.** `test_a_purged_tables_floor_is_written_again` and `test_a_floor_that_went_with_its_vacuums_segments_is_written_again`.
