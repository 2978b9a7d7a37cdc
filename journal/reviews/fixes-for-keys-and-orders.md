# The fixes for false keys and orders

An attack on the fixes of [stacked queries](stacked-queries.md), with another generator and DuckDB as the oracle. It stacks groups, grouping sets, inner and outer joins, set operations, `unnest`,
windows, and recursive, lateral and named subqueries, and moves their columns about. One table's key was doubled by appends.

| Attacked | Result |
|---|---|
| 2,300 queries before the two fixes below, and 1,100 after. 260 were on tables of 9,000 rows | [A rank was taken for a key](../bugs/rank-taken-for-a-key.md), and [a recursive union lost rows](../bugs/recursive-union-lost-rows.md). Both were older, and are fixed |
| 250 inserts, updates, deletes and merges from such queries, in transactions | Held |
| 48 recursive unions of numbers, text and lists | 18 were wrong before the fix, and none after |
| 260 by hand: orders through casts and monotone functions, with nulls, NaNs and months; keys through casts and wildcards | No sort was wrongly dropped |
| Ten joins, groups and windows of 200,000 rows, some partitioned, after the fixes | Held |
| Statements that are planned twice, with `random()`, old versions, `USING`, and chains of 40 | Held. None was newly refused |

**Left as they were.** Each level of nested `IN` about doubles the time to plan, and a false key doubles it once more.
A recursive union whose first term has a correlated `count` may fail inside DataFusion, as may a sorted `UNION ALL` with constants. So may `unnest` in a list of results that gives one column another's name. None gives rows.

**Not tried.** Joins that spill, and merge joins, which are never chosen. The fixes were run on a debug build only.

## The two fixes, attacked in turn

A third generator, with DuckDB as the oracle, and the build from before them beside it. They held.

| Attacked | Result |
|---|---|
| 3,250 sorted stacks of groups, ranks, `DISTINCT`, set operations and recursion. 400 were on 12,000 rows, and 900 on two cores | 48 were wrong before, and none after. None was newly refused |
| 96 unions, nearly all recursive: of NaN, -0.0, lists, structs, maps and nulls; empty, nested, read twice, or endless under a `LIMIT` | None was wrong or newly refused. One of 3,000 rounds ran out of its 20 seconds, on a debug build under load |
| Groups and a recursive union of 1,200,000 rows, many of which hash alike, in 500 MB | The same answers as before |

**Left as they were.** The first sorted groups of a very long `generate_series` [now wait for all the rest](../bugs/rank-taken-for-a-key.md). A recursive union that outgrows memory may raise the allocator's words, as it did before.
The correlated `count` above is now among [the refused queries](../bugs/valid-queries-that-are-refused.md), with a test.
