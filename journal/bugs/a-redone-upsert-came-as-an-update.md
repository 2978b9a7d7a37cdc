# A redone upsert reached subscribers as an update

**Found by** an independent black-box check of streams, run by a model.

**Showed.** A partial upsert stalled for four seconds, and lost to a write of its key. A subscriber without old rows then got `update_preimage` and `update_postimage` for it. One that handles only `upsert` and `delete` would miss the write.

**Cause.** [The fix of slow upserts](slow-partial-upsert-starved.md) saves them by row ids, and the log did not say what they had been. No release had this bug.

**Fix.** Such a commit has `was_by_key`, and its changes are given as those of any change by key. Earlier releases pass over that field, and read the same rows.

**Test.** `test_a_redone_upsert_reaches_subscribers_as_an_upsert`.

**Cost.** Its subscribers read the keys of its old and new rows.

**Left.** A relay or a reader of an earlier release does not know the field, so the commit then still comes as an update.
