# A mini-batch hid a delete from Flink's sink

**Found by** an independent test of the Flink connector, run by a model.

**Showed.** In a plain copy with mini-batches on, a key that was deleted and inserted again kept its unlisted values.

**Cause.** `ChangelogNormalize` keeps only a key's last row in each mini-batch.

**Fix.** Ahead of a sink with unlisted columns, that operator's batches hold one row.

**Test.** `PlansTest.deletesTakeUnlistedColumnsAwayInMiniBatches`.

**Cost.** That operator then reads its state for every row.
