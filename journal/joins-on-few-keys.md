# Joins on a few keys

A join of 20 random texts with a table's key read the whole table, where the same keys in an `IN` list went by the key index. A join's scan sifted only whole numbers and dates.

- **The index.** If a join has at most 256 keys, and the table has over 1,024 rows for each, its scan looks them up as it would for `IN`. The lookup starts when the scan is first read, once for all its partitions. The key must be of one column.
- **Other types** go by their hashes, in the same set of bits as numbers. That is done only for keys that are as rare, as hashing a row costs about as much as joining it. Floats and nested values are still left out.
- **Sorts.** The first measurement showed no gain at all. DataFusion had put the query's `ORDER BY` below the join, on the large side, and the keys did not pass a sort. They now pass one that has no limit.

These are single runs of debug builds, on the table of [first-rows.md](first-rows.md), which has an index.

| | MB before | MB after | Processor seconds before | After |
|---|--:|--:|--:|--:|
| 20 keys, by the index | 185.7 | 24.5 | 13.9 | 0.8 |
| 400 keys, by their hashes | 185.7 | 185.1 | 13.7 | 8.9 |

The 400 scattered keys touch nearly every page, so they save only decoding. Each of the 20 costs a page of every column, and its dictionaries.
