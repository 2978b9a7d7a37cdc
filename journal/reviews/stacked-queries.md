# Stacked queries, and what the optimiser believes of their rows

The fuzzer fills in templates. These generators stacked joins, groups, windows, set operations, sorts and limits up to four deep, and compared the rows and their order with DuckDB's.
Tables had several files, partitions, keys, required columns and deleted rows. DataFusion's rules were read beside them, which showed more than the generators did.

| Attacked, on an optimised build | Result |
|---|---|
| 26,000 queries of any shape, 1,000 of them on tables of up to 48,000 rows | Three were wrong: [running extremes](../bugs/running-extremes-taken-for-sorted.md) and [a false key](../bugs/false-key-of-groups.md). Fixed |
| 5,400 of groups, `DISTINCT` and joins on their keys, with named subqueries | 17 were wrong, by that false key or by a window's frame over grouping sets. Fixed |
| 7,500 over sorted or constant sides, and 55 by hand | One was wrong by that key, and one by hand was [a join of sorted sides](../bugs/join-taken-for-sorted.md). Fixed |
| 5,800 more beside many deleted rows, 3,400 with so many that joins were partitioned | Held |
| 600 totals that statistics might answer | Held |
| 1,750 merges, updates, deletes, inserts, upserts and overwrites from such queries, in transactions and between compactions, with reads of old versions | Held |

After the fixes, in a debug build, those that had been wrong were right, and so were about 4,000 queries and 200 writes. Of the refusals that were put to the earlier build, all but one were its too.
That one is DataFusion's `last_value` of an empty batch, where only a debug build checks a subtraction that is not used.

**Errors that [were left](../bugs/valid-queries-that-are-refused.md).** Under one query in a hundred fails inside DataFusion, and gives no rows. A few of those, with nested unions or `EXCEPT ALL`, were not traced.

## Other types, and spills

| Attacked, on an optimised build | Result |
|---|---|
| 5,300 stacked queries of floats, decimals, dates, timestamps, booleans and long text, on tables with added, renamed and widened columns. About half gave no rows | One was wrong, by the running count above, and is right since its fix |
| 12,000 expressions, each with its constants and with columns that hold them | Held |
| 74 joins, groups, sorts and limits of 900,000 rows in 300 to 500 MB | 46 were right, of which seven spilled. 28 were refused for memory |
| 50 by hand, from reading the rules for limits, empty relations, outer joins and `DISTINCT` | No wrong answer |
| 900 with two expressions that are printed alike, and 1,300 random sorts of such | [Some sorts were wrong](../bugs/sort-key-printed-alike.md). Most are fixed |

TPC-H's answers are right at scale 0.02.

**Not tried.** Nested types in stacked queries, and spills in any number.
