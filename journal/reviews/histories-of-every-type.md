# Long histories of every type

On the optimised build from before the fix below.

| Attacked | Against | Result |
|---|---|---|
| About 350 histories of 60 to 300 steps, over 30 types nested up to three deep, with keys and partitions. Every kind of write and merge, transactions, imports, staged rows, compactions, restores, CSV and JSON out and in, and adds, drops, renames and widenings at any depth, some by another handle. Scans, conditions, counts, `get`, old versions and `changes` between the steps | A model in Python | Held |
| 49 histories of up to 300,000 rows or 1,200 partitions, with a key index, reads of single pages, and large imports from pyarrow and DuckDB | DuckDB | Held |
| 1,620 sorts, groups and windows over columns whose bounds make them look constant | DuckDB | Held |
| Each type, bare and nested, out through pandas, Polars, DuckDB, CSV and JSON, and appended again | The values given | Only pandas' NaN, which it takes for null, and DuckDB's zoned nanoseconds, which it cuts |
| 299 tables created from random JSON; 226 imports of narrower types, other units and other encodings, read by key | The values given | Held |
| About 80 odd columns from Python, and 20,000 floats for decimal columns | The values given | **[A float gained digits](../bugs/float-in-a-decimal-column.md).** Fixed |

**Seen, and left.** A map may be given one key twice, and keeps both. A list of structs whose members are not called `key` and `value` becomes a map by position.
Maps as `to_pylist` gives them, and some fixed bytes within a struct, are refused.

**Not tried.** Writers that race, faults, and engines: each history had one writer at a time, on a folder.
