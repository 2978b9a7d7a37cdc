# An engine's upsert, overwrite or merge that found no row was taken for an append

**Fixed** wherever the table has a key, and for overwrites of any table. Of two such writes one is refused, with no property set. [The bug's file](../bugs/A9-two-upserts-of-a-new-key.md) has the fixes and their tests.

On a table with no key it is [fixed](../bugs/upserts-without-a-key-doubled-a-row.md) for Spark's and Trino's statements, and for other engines' upserts by the table's first columns, or by [one or two that tell its rows apart](../bugs/upserts-by-a-later-column-doubled-a-row.md).
The first file says what was tried for the first overwrites of a new table.
