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

## What the checks found

- 1,186 random statements (nulls, correlated subqueries, merges of up to four clauses) were run beside DuckDB 1.5.5. One differed:
  `NOT EXISTS (SELECT * FROM s WHERE s.a = t.a AND s.b <> t.b)` for a row whose `b` is null. No row of `s` can meet that, so we were
  right to update it and DuckDB was wrong. `test_sql_model.py` keeps four seeds of the same generator.
- `FROM t` with no `SELECT` parsed, and gave rows with no columns. It is no longer in the dialect.
- Polars may pass a source both a limit and a filter, and then means the limit first. Such a filter is not pushed down.
- A scan at first told DataFusion nothing of its size, so a join could not choose which side to hold. It now gives rows and bytes.

## TPC-H

All 22 answers at scale 1 are DuckDB's: exactly, but for floats (to 12 digits) and averages of decimals (to six places).

**The aim of 1.2 times DataFusion on plain Parquet is missed: 1.27.** The 22 queries at scale 1 took 2.55 s, beside 2.01 s for
DataFusion 55's package, in one run of a release build on a machine that was half busy. To close the gap, look first at what DataFusion's own reader has and ours lacks: bounds of
columns in the statistics, filters from a join's other side, string views, and one file shared among partitions.
