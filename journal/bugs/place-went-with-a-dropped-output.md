# A place is lost with an output that is damaged after its drop

**Found by** a model's reading of the purge.

**Showed.** Once that output is purged, the subscriber gets `ExpiredError`.

**Cause.** Only the purge hands places back to their records, and it can no longer read them.

**Fix.** None: this is open. To hand them back at the drop was tried and undone, since it [skipped rows in silence](undropped-output-skipped-a-lost-batch.md).

**Test.** `test_a_place_outlasts_an_output_that_is_damaged_between_its_drop_and_its_purge`, which is expected to fail.
