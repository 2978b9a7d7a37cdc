# SQL: one way to change rows, and numbers that are safe to store

## Changing rows

`UPDATE`, `DELETE` and `MERGE` could have gone three ways. Only the last was built.

1. **DataFusion's hooks** (`delete_from`, `update`) hand a table a list of filters, taken from the optimised plan. A condition that
   was folded away or turned into a join is not in that list, and an empty list means every row: release 55.3 emptied its own
   memory table on `WHERE false`. A later release mends that, but the failure stays one optimiser rule away.
2. **Passing the text to `Table::delete` and `update`** is safe, but has no subqueries or joins, so a second path was needed anyway.
3. **A query for the rows.** Each statement becomes a join with an ordered list of branches, and that becomes one query whose rows
   say "this id goes, and this row comes". If the optimiser finds that nothing matches, nothing is changed. The table layer gained
   one method, `TransactionTable::edit`, and the format nothing.

The price is that a SQL delete reads its condition's columns even from files whose bounds settle the matter, and that a merge is
not pruned by its source's keys, as an upsert is.

Treating every merge as a keyed write is not enough. Two merges `ON t.email = s.email` may insert one person under two ids, and
their keys never meet. So a merge that may insert, and does not join on the key, is recorded as having read the whole table.

## Numbers

With DataFusion's defaults a decimal column is compared with `12345678901234567.89` as a float, and so matches its neighbours.
With decimal literals, `n / 3.0` is cut to four places. And integers wrap, which an update would store. We take DuckDB's rules
(`arithmetic.rs`), partly so that DuckDB can be the oracle.

`sum` wrapped for longer, as the hook for planning an aggregate is not told its argument's type. Three cures were weighed. Returning a 38-digit decimal, as DuckDB does in Arrow, hands Python
a `Decimal` for every count of things. Checking each addition fails on a total that would have fitted, and only in some orders of partitions. So `sum.rs` runs DataFusion's own accumulators
in a wider type and checks the total. Wide decimals and durations wrapped too, and go the same way.

Trying some 50 other expressions on the extreme values found three more. `-n` wrapped. `date + n` gave the day before, for the largest `n`. And a table's own `update` stored a wrapped
`9223372036854775807 + 1`, because constants were folded before its check was switched on. SQL and the table's methods now share one rewrite, `checked.rs`.

Floats stayed wrong for longest. DataFusion's common type for a float and a decimal is a decimal of 15 places, and with exact literals `0.0` is a decimal. We had mended that for
`f = 0.1`, and taken the job for done. But `UPDATE t SET f = coalesce(f, 0.0)` stored 0 for 1e-20 and cut every other value to 15 places, and so did `CASE`, `greatest` and `UNION`; `IN` and `BETWEEN` matched
the wrong rows. The random statements never met it, as their numbers were short. A rewrite in the analyser comes too late, since a result's types have been told by then. So `floats.rs` is applied to the
plan first. Going back to float literals would have mended this too, and broken decimals again.

Mending one form at a time left subqueries, `VALUES`, tuples and every function of lists. The first two are now mended as well. For the rest, and for whatever we have not thought of, the casts from a float to a decimal
are counted before and after DataFusion's coercion, and a statement that has gained one is refused.

These rewrites have since become one pass, which [one-planner.md](one-planner.md) describes.

## What the checks found

- 1,186 random statements (nulls, correlated subqueries, merges of up to four clauses) were run beside DuckDB 1.5.5. One differed:
  `NOT EXISTS (SELECT * FROM s WHERE s.a = t.a AND s.b <> t.b)` for a row whose `b` is null. No row of `s` can meet that, so we were
  right to update it and DuckDB was wrong. `test_sql_model.py` keeps four seeds of the same generator.
- `FROM t` with no `SELECT` parsed, and gave rows with no columns. It is no longer in the dialect.
- Polars may pass a source both a limit and a filter, and then means the limit first. Such a filter is not pushed down.
- A scan at first told DataFusion nothing of its size, so a join could not choose which side to hold. It now gives rows and bytes.

## TPC-H

All 22 answers at scale 1 are DuckDB's: exactly, but for floats (to 12 digits) and averages of decimals (to six places).

The aim is 1.2 times DataFusion on plain Parquet. A first run on a half busy machine gave 1.27, and a quiet one made it worse: 1.51. The suspects were bounds in the statistics, filters
from a join's other side, and string views.

Counting CPU time changed the list. We already used less than DataFusion (14.0 s beside 16.2 s), so the time went in waiting: `lineitem` is four files, and so was four partitions on 32 cores.
Sharing a file's row groups among partitions then *raised* CPU time and memory (2.0 to 3.4 GB, together with mimalloc). Each partition had the table scan's habit of decoding whole row groups ahead on other
threads, so batches had left the cache before they were used. A query's reader is now *paced*: it fetches ahead, but decodes 8,192 rows when asked, on the thread that asks.

Commit `6f47871` has a switch for each change. Three runs of each on a quiet machine of 32 cores, as a ratio to DataFusion 55 in the same run:

| | Ratios |
|---|---|
| Before (`871acf6`) | 1.31, 1.51, 1.57 |
| **Shared files, paced reading and bounds** | **1.01, 1.04, 1.03** |
| without shared files | 1.63, 1.57, 1.63 |
| without bounds | 1.29, 1.26, 1.24 |
| without paced reading | 1.12, 1.12, 1.16 |
| with mimalloc, which DataFusion's package uses | 0.97, 0.94, 0.94 |

The allocator was the change we expected most of, and it lost. It gains 8%, but took 2.1 GB beside 1.2 GB on six of the queries, and the package also lives in hundreds of small writers that fork.
String views and filters from joins were not needed, and are not built.

The bounds were first taken from a sample of 256 files, since they are marked as inexact. But DataFusion narrows them by a filter, and may take a column whose ends then meet for a constant.
So they are of every file. No TPC-H table has enough files for that to change the figures.

## Long statements

In a debug build 1,000 `OR`ed pairs, 1,000 `AND`s, 1,000 `UNION ALL`s and 1,000 joins each crashed the process. The parser's runs were already balanced, which is why `where=` lived.
But the optimizer chains them again, and neither `BinaryExpr::evaluate` nor `normalize_eq` watches the stack: the first overflowed a worker's 2 MB, and the second the main thread's 8 MB.
A limit alone would have had to be a few hundred terms, and a larger stack alone only moves the crash. So there are both: limits that users will seldom meet, and stacks of 128 MB, which cost only address space.
