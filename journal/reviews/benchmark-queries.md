# The benchmarks' queries, and a freight firm's

A check of the fixes for [false keys and orders](fixes-for-keys-and-orders.md), mostly by queries that others wrote. Rows and their order were held to DuckDB's, and times and refusals to those of the build before the fixes.
Both builds were optimised, and had four cores. Each table was made by up to four appends, and the larger ones had deleted rows. No wrong answer was found, no new refusal, and no query that is three times as slow.

| Run | Result |
|---|---|
| TPC-H at scale 0.05 and TPC-DS at 0.2, and again without each last `LIMIT`: 210 queries | Agreed. 28 give no rows at this scale. In all they took 31 seconds, and 30 before |
| 303 ranks, groups and windows over those queries' results, sorted by all their columns | Agreed. 42 give no rows |
| 212 on 30,000 shipments: the first of each group, running totals, sessions, gaps and islands, rates as of a day, pivots and cohorts | Agreed. Before the fixes, 33 were in the wrong order |
| 60 by hand, mostly sorted by casts, aggregates and names that a column has too | 58 agreed. Two are [refused, as before](../bugs/valid-queries-that-are-refused.md): a correlated subquery with a `LIMIT`, alone and under `LATERAL` |
| 12 merges, updates and deletes from deduplicated events | Agreed |

**Allowed for.** The `avg` of a decimal is cut off, so it was compared to six places. Without their limits, TPC-DS 47 and 57 sort by such a mean, and DuckDB's floats break its ties in another way.
57 agreed with that key rounded, and 47 was checked to be sorted by its own keys. 49 spells one name in two cases, and was given one. DuckDB was told to put nulls first in a descending order.

**Not tried.** Larger scales, queries that spill, and a remote bucket. Each query was timed once, on a busy machine.
