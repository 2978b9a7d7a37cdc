# The purge of a subscriber's output forgot a dropped column

**Found by** an independent test of subscribers, run by a model.

**Showed.** A column was dropped, the subscriber's output was purged, and the column was restored. The subscriber saw the values come back, but had never seen them go.

**Cause.** When the output handed its place back, the subscriber's record was made anew, without its note of the drop.

**Fix.** `Subscriber::back_at` keeps that note.

**Test.** `test_a_drop_is_told_of_after_the_purge_of_the_subscribers_output`.

**Since.** [A subscription stops where a column's values go](../stopping-at-columns.md), which ends this bug and replaces the tests named here.
