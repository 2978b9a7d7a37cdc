# A place was lost with an output that was damaged after its drop

**Found by** a model's reading of the purge.

**Showed.** Once that output was purged, the subscriber got `ExpiredError`.

**Cause.** Only the purge hands places back to their records, and it could no longer read them.

**Fix.** The drop copies each place to its record, with the drop's time. The record goes on naming the output, since to hand the place back [skipped rows in silence](undropped-output-skipped-a-lost-batch.md). The copy counts only once the output is gone, and only if the lake log shows that this drop was the last.

**Left.** There is no copy if the output was damaged before its drop, if an earlier release dropped it, or if the process died just after the drop. In the first case a damaged segment may have held the last move, and a guess would repeat or skip a batch. Only a copy with each batch would help, which makes the followed table a part of each of its subscribers' transactions. The copy also stops counting when the lake forgets the drop.

**Test.** `test_a_place_outlasts_an_output_that_is_damaged_between_its_drop_and_its_purge`, and the one after it. `test_a_place_outlasts_an_output_that_is_dropped_as_damaged` is expected to fail.

**Cost.** A drop reads its table's head once more, and saves a record for each place in it.
