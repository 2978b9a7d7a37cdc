# A statement started again on an emptied source, and deleted every row

**Found by** an independent test of statements, run by a model.

**Showed.** While a `MERGE` with `WHEN NOT MATCHED BY SOURCE THEN DELETE` ran, its staging table was emptied for the next load, and a stream upserted one row. All 2,000,000 rows of the target were deleted. No release had this bug.

**Cause.** [The fix for orphans](a-pass-went-by-an-old-source.md) started the statement again for any change of its source, and looked up its names anew.

**Fix.** A source that has only lost rows is not out of date, so the statement goes on with it as it was. One starts again only if its sources have only grown and every name still means the same table. Otherwise it is saved as a transaction, or refused.

**Test.** `test_a_sync_goes_by_its_source_as_it_was_though_that_is_emptied`, and the two after it.

**Cost.** Beside a stream that both writes and deletes in its source, such a statement gets one start and not three.
