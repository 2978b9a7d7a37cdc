# An engine's upsert, overwrite or merge that found no row was taken for an append

**Fixed** wherever the table has a key, and for overwrites of any table. Of two such writes one is refused, with no property set. [The bug's file](../bugs/A9-two-upserts-of-a-new-key.md) has the fixes and their tests.

**No fix is possible** for an upsert, or a merge that only inserts, on a table with no key. The engine scans and then appends, so its requests are those of a job that reads and then appends, which must never be refused.
The same file says what was tried for the first overwrites of a new table.
