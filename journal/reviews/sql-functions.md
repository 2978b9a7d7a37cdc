# Review of functions, casts and sorts, and a long run of the fuzzer

## The fuzzer

| Commit | Seeds | Cases | Agreed | Refused by us | Refused by DuckDB | Reported as different |
|---|---|---|---|---|---|---|
| `d57103c`, optimised | 71001 to 71110, in the eleven ways that need no catalog | 217,800 | 215,904 | 1,398 | 23 | 25, of 475 that differed |
| `64384b1`, debug | 73001 to 73037, in nine ways, the three `Function` ways among them | 44,700 | 44,320 | 373 | 6 | 1: DuckDB rounded a decimal in a union |

No seed was over its limit of refusals. Most refusals are of the year 9999 beside nanoseconds. None of the first run's differences was a wrong answer of ours:

| Reported | Whose fault | Now |
|---|---|---|
| 9, from three seeds, with all the later cases of each | A correlated `EXISTS` gives DuckDB an internal error, which spoils its connection. It does so over pyarrow's own tables too | The way connects again, and demands the same error over pyarrow's tables |
| 9 | DuckDB lets an interval of over 292 years in hours wrap on its way to Arrow | It hands the interval over in days and hours |
| 2 | In `ANY` of a list, DuckDB takes `1 / -0.0` from the row with `0.0` | Left |
| 2 | DuckDB rounds a decimal to meet the other side of a set operation | Left |
| 3 | DuckDB against itself: it folds away a mistyped cast over Arrow data and not over its own, and types a null constant otherwise | Left |

So a long run still reports about one case in 35,000, each of which must be read.

## By hand

**Attacked.** Over a thousand expressions and statements against DuckDB, over extreme values: the functions of numbers, text, times and lists, casts from text,
operators' precedence, aggregates, sorts, recursive queries, and about 150 updates, deletes, inserts and merges. Scripts with a failing query, in and out of transactions (A3).
Sixty statements that are very deep, long or wide, in a process of limited memory (H17, H10). Seven small files that decode to 4 GB (H14).

2,392 comparisons of thirteen types with constants, over a file for each value, and 19 queries over 400,000 rows.

**Held.** No file was wrongly skipped. A failing query stopped every script. No statement overflowed a stack. No update, delete or merge took a wrong row through a join or a subquery:
what DataFusion cannot join is refused, though often in its own words. Text files refuse a time in a date.

**Found and fixed.** [Regular expressions](../bugs/backslash-and-dollar-in-regular-expressions.md), [sort keys](../bugs/distinct-sorted-by-an-expression.md),
[statistics](../bugs/regression-mean-of-infinity.md), [long statements](../bugs/text-too-long-to-parse.md), [long lists](../bugs/H14-long-repeated-text.md) and [smaller faults](../bugs/more-small-faults-of-sql.md),
some of them in the fix of [the nulls of lists](../bugs/nulls-in-lists.md) or beside it. The fuzzer's `Function` ways now write these classes.
They at once found a fault in the fix of dates, which refused a year after 9999.

**No fault.** `(a, b) NOT IN (SELECT ...)` beside a null is as the standard says, and is tested against SQLite. `-0.4e0` is stored in an unsigned column as 0,
since it rounds to that, and `-0.6e0` is refused. What differs from DuckDB as PostgreSQL does is listed in `docs/sql.md`.

**Not followed up.** A query with 1,500 windows and a merge with 5,000 clauses each took over 25 s to plan.
An import of 4 GB of long text, and one of 24 GB, each peaked at up to 1.4 GB in Python. That is what glibc's arenas keep: with `MALLOC_ARENA_MAX=1` the first took 90 MB.
H14's fixes of claims and of the catalog's ranges were not attacked.
