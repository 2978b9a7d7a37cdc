# A first snapshot of many quiet tables can swamp a slow gateway

**Showed.** On a busy machine, a new handle's snapshot of 202 tables raised `UnavailableError`, through a proxy that serves some 400 requests a second. It sent about 15,000 gets, hedges included, and had over 1,400 connections open.

**Cause.** [The look past the end of a log](D28-lost-segments.md) took up to 43 gets at once, and 64 tables are read at once.

**Fix.** A reader looks past the end only if the log has no bookmark, and the bookmark tells it how many segments to fetch ([receipts](../receipts.md)). A quiet table now takes five gets and one for each segment. A first snapshot of 200 takes 2,225, hedges apart.

**Test.** `the_first_read_of_a_quiet_table_takes_few_gets`, `a_first_snapshot_of_200_quiet_tables_takes_twelve_requests_for_each`, and `many_quiet_tables_are_read_with_few_gets_at_once_and_each_gap_is_found` for logs that have lost their bookmarks.

**Tried.** Sending the same gets four at a time cut the connections by a third to a half, but 2 runs of 6 still failed.
