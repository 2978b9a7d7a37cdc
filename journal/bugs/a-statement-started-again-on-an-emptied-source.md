# A statement started again on an emptied source, and deleted every row

**Found by** an independent test of statements, run by a model.

**Showed.** While a `MERGE` with `WHEN NOT MATCHED BY SOURCE THEN DELETE` ran, its staging table was emptied for the next load, and a stream upserted one row. All 2,000,000 rows of the target were deleted.

**Cause.** [The fix for orphans](a-pass-went-by-an-old-source.md) started the statement again for any change of its source, and looked up its names anew.

**Fix.** A source that has only lost rows is not out of date, so the statement goes on with it as it was. One starts again only if its sources have had no rows deleted or updated, except by upserts, and every name still means the same table. Otherwise it is saved as a transaction, or refused.

An independent test of this fix, run by a model, found that an overwrite of the target or a new column in it still started it again, as in earlier releases. That is now refused too. It also found that a change of no row, a merge that only inserts or a new property counted as a reload of the source, which they no longer do. For a while no update counted, and a third test then emptied the target by marking every row of its source inactive.

**Ended** by [reading sources once](../one-snapshot.md), which replaced that fix.

**Test.** `test_a_sync_goes_by_its_source_as_it_was_though_that_is_emptied`, and the tests of `test_starting_again.py` that reload or empty `orders`.
