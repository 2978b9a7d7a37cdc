# Memory, planning, interrupts and unresolved keys

| Attacked | Result |
|---|---|
| 40 joins of 400 MB sides in 700 MB, against DuckDB: outer, semi, anti, mark, null-equal, filtered, skewed, with NaN, zero and list keys | No wrong answer. Seven were refused for memory: four whose hashed key had two values, two correlated `NOT IN`s, and a sort of a spilled join |
| Random nests of `coalesce`, `CASE`, `BETWEEN` and casts, and large named subqueries, against DuckDB | No wrong answer. [A fallback that was not needed could fail](../bugs/deep-coalesce-computes-its-fallback.md), and [calls on bare nulls are refused](../bugs/calls-on-bare-nulls.md) |
| Random upserts, deletes, updates, overwrites, restores, compactions and transactions, against a list of rows | Scans, counts, limits, `min`, `max`, `get`, changes and engines' loads all agreed |
| 39 more forms that might double in planning | Held |
| 35 statements with a large number or value | [Two end the process, and one did not end in time](../bugs/H10-text-multiplied-by-text.md) |
| Ignored, default and own handlers, other signals, forks, asyncio | [Two faults, fixed](../bugs/own-handler-runs-twice.md), and [one open](../bugs/H12-own-handler-and-duckdb.md) |

Not attacked: the memory of claims, compactions and the catalog (H14), deep file schemas (H17), and H5's load.
