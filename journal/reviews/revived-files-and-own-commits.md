# Revived files, a cached Spark's own commits, rollbacks, and formatted times

Of `cdde842`, `5a6f937`, `6efaa42` and `0a97a48`, by someone who wrote none of them.

| Attacked | Result |
|---|---|
| 125 random histories of drops, renames, stale writers, restores and maintainers. A copy followed 348 ranges from the start, by whole rows | Every copy agreed. No maintainer's second visit made a version, and none compacted a table with `auto-compact` off |
| Two maintainers beside upserts, deletes and 93 restores | Every scan was right. The last revived file was rewritten once, and not at all with `auto-compact` off |
| Somebody else's append, and then a cached Spark's repeat, skipped batch, empty write or change of properties. Also another client's append, and races. The requests were Spark's, sent without a Spark | None was taken for Spark's own, and the append outlived the overwrite |
| A bucket rolled back by one or two commits and written again by up to six, under a warm reader or writer | None of 28 cases gave a stale row or lost an acknowledged one. Writers beside a vacuum were never refused |
| Bytes, late times, long integers in frames, and short and long lines of CSV | **[A format could drop an hour or a zone](../bugs/formatted-times.md),** which is older than these fixes. Fixed: 1,498 of 1,500 random texts then agreed with Python, where 906 had. The other two are of Oslo in the 1960s, on which tables of zones differ |

A stream's batch that replaces its table does take an append which another thread moved its handle past. That is as if the batch came after the append, unless the stream reads the table that it replaces.
If nothing has moved the handle, such a batch is still refused, as any overwrite through a cached table is.

**The changed tests.** `test_a_restore_updates_the_rows_whose_values_it_brings_back` demands every row that it did, and the drop's too. The test of 300 imports has the steps that it had before the property came.
The simulation's larger stack changes no seed and no check, and its panics are still caught on the seed's own thread. It would no longer show that an unoptimised task outgrows 2 MiB.
