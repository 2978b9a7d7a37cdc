# A maintainer's memory grew with every table that it met

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** Over 100,000 tables a maintainer reached 4.8 GB, and was still growing.

**Cause.** A handle forgot a log after ten minutes without use, but a maintainer looks at a table more often than that for long after its last commit. With a counting allocator, 100 tables of 40 commits held 47 KB each in their logs after half an hour's rest, 2.1 KB in their tasks and 0.3 KB elsewhere. The roots of key indexes were never forgotten at all.

**Fix.** A handle keeps the key indexes of 1,024 tables, and those in use. The logs need a budget, which is the same fix as for relays.

**Test.** `a_handle_forgets_the_indexes_of_tables_that_it_no_longer_uses`.

**Cost.** A forgotten index takes one read to open. A maintainer still has 2 KB for each table of its share.
