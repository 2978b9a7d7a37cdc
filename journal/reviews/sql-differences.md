# Review of the fixes of functions and sorts, and of the list of differences from DuckDB

It covers `f8efc25`, `fb12eba`, `10fcf68`, `ad87a1b`, `01931a9` and `b70f90d`.

## What they added to the list

| Entry | Verdict |
|---|---|
| [`nullif` has a common type](../bugs/nullif-lost-digits.md), [`ln(0)` is a number](../bugs/functions-outside-their-domain.md), [bytes have no escapes](../bugs/escapes-in-bytes.md), [`\w` matches `é`](../bugs/classes-in-regular-expressions.md), [`\|\|` passes over a null list](../bugs/lists-joined-spelt-and-searched.md) | Wrong answers. Fixed, and taken off |
| A tuple `NOT IN` beside a null; `corr` of a constant | Kept: ours is the standard's |
| `upper('ß')`, `levenshtein`, `reverse`; `to_hex`, `split_part`, `string_to_array`, `array_to_string`, a null separator | Kept: Unicode's rule, or PostgreSQL's |
| The refusals of a single value as a list and a number as bytes; `$1` in a replacement | Nothing that was offered is gone. DataFusion documents only `\1` |
| The refusals of comparing lists of intervals, and of `DISTINCT` sorted by a shadowed name | Both had been answered. They are again |

This review added three spellings to the list, in which no value differs: of structs and fractions of a second as text, and `ILIKE`'s folding of case.

## Changed tests

- `ways.py` is as strict. An interval is only respelt. DuckDB's internal error is excused only if it recurs over pyarrow's own tables, and counts against the limit of refusals.
- `ad87a1b` changed the workload of the test of long lists, from 20,000 items in one file to 15,000 in a hundred. Both now run, and pass.
- Their tests of refusals for memory and of long lists, with the three new ones of planning and imports, passed 20 times of 20 on a busy machine.

## The fuzzer

| Build | Seeds | Cases | Agreed | Refused by us | Refused by DuckDB | Different |
|---|---|---|---|---|---|---|
| Before the last fix of bytes | 30 from 81001 | 67,450 | 67,017 | 422 | 9 | 2 |
| `bd93af9` | 24 from 83001 | 52,200 | 51,846 | 350 | 4 | 0 |
| `3a1086d`, with texts of 5,000 signs | 82001 and 82002 | 3,900 | 3,861 | 39 | 0 | 0 |

In one of the two, DuckDB rounded 9007199254740993.1 to the farther float. In the other, DuckDB folded away a mistyped cast over Arrow data and not over its own. The ways through the catalog were not in these runs.

## By hand

**Held.** 825 random merges, updates and deletes with subqueries, over keys of nine types. 1,167 random regular expressions, after their fix. Compactions sorted by lists, structs and maps with nulls, against DuckDB's order. TPC-H at scale 0.02.

**Broke,** among about 650 statements: [a minus before an interval](../bugs/minus-before-an-interval.md), [summer time](../bugs/summer-time-after-2099.md), [sort keys](../bugs/distinct-sorted-by-an-expression.md),
[statistics that overflow](../bugs/functions-outside-their-domain.md), [lists as text](../bugs/lists-joined-spelt-and-searched.md) and [the default of `lag`](../bugs/text-with-an-offset-in-a-date.md).
[Long planning](../bugs/long-planning.md) and [imports of long text](../bugs/gaps-in-the-heap.md) are fixed too.

**Left.** Where DuckDB and we differ and ours is no less right: `INTERVAL '1.5' HOUR` keeps its half, `UPDATE SET *` goes by name, a replacement's missing group is empty, and the flag `m` of a regular expression works.
`TRY_CAST` gives null for some text that DuckDB reads loosely, such as `'1.5'` as an integer. Unoptimised, on a busy machine, 1,500 windows still take 43 s, for 5 of which Ctrl-C waits.
