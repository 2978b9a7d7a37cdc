# A place was lost with an output that was damaged after its drop

**Found by** a model's reading of the purge.

**Showed.** Once that output was purged, the subscriber got `ExpiredError`.

**Cause.** Only the purge handed places back to their records, and it could no longer read them.

**Fix.** The drop hands them back at once. A place in an output that is damaged before its drop is still lost.

**Test.** `test_a_place_outlasts_an_output_that_is_damaged_between_its_drop_and_its_purge`.

**Cost.** The drop of an output writes a record for each table that it follows, and one for each place.
