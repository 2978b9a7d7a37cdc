# A table that woke in a large lake waited 42 minutes for its maintainer

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** At the pace of 100,000 tables, one that began to get a commit every 3 s was not compacted.

**Cause.** Relays named only their 16 busiest tables, and none with under two requests a second.

**Fix.** A relay also names each table that has had 32 more requests, however slowly. With no relay the wait remains, and [writers bound the files](no-maintainer-no-bound.md).

**Test.** `in_a_very_large_lake_a_table_that_wakes_to_a_slow_stream_is_soon_compacted`.

**Cost.** A relay counts for up to 65,536 tables, and a maintainer makes up to one more visit for each 32 commits.
