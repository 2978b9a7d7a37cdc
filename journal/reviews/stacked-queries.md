# Stacked queries, and what the optimiser believes of their rows

The fuzzer fills in templates. These generators stacked joins, groups, windows, set operations, sorts and limits up to four deep, and compared the rows and their order with DuckDB's.
Tables had several files, partitions, keys, required columns and deleted rows. DataFusion's rules were read beside them, which showed more than the generators did.

| Attacked, on an optimised build | Result |
|---|---|
| 26,000 queries of any shape, 1,000 of them on tables of up to 48,000 rows | Three were wrong: [running extremes](../bugs/running-extremes-taken-for-sorted.md) and [a false key](../bugs/false-key-of-groups.md). Fixed |
| 2,000 of groups, `DISTINCT` and joins on their keys, with named subqueries | Nine were wrong, by that false key or by a window's frame over grouping sets. Fixed |
| 3,000 over sorted or constant sides, and 30 by hand | One by hand was wrong: [a join of sorted sides](../bugs/join-taken-for-sorted.md). Fixed |
| 600 totals that statistics might answer | Held |
| 1,750 merges, updates, deletes, inserts, upserts and overwrites from such queries, in transactions and between compactions, with reads of old versions | Held |

**Errors that were left.** Under one query in a hundred fails inside DataFusion, and gives no rows. Most are a sorted `UNION ALL` with a column twice on one side and two constants on the other.
The minus of an `ntile` is refused, since that is unsigned.

**Not tried.** Columns other than integers and text, joins that spill, and changes of schema.
