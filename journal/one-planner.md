# One meaning for SQL, held to DuckDB's answers

## The problem

`DELETE ... WHERE delivered - shipped < INTERVAL '1 day'` deleted a row that took ten days. Outer joins with `USING`, `EXCEPT ALL` and `INTERSECT ALL` were wrong.
`where=` read a time in its column's zone where `lake.sql` read it in UTC, `update({"day": "2027-01-05"})` stored a day in 1975, and `to_duckdb` lost rows.
Most of these are DataFusion's faults, but the commits were ours. They were found from outside: our own random statements used only small integers.

There were also two planners. A table's `where` had one session, dialect and list of rewrites, and `lake.sql` another, so each mend had to be made twice and some were not.

## One pass, from the leaves up

| Option | Why not |
|---|---|
| More planner hooks | They see only binary operators and calls, and the types they see are guesses: a union has its first input's |
| An analyser rule | It runs after a result's types have been told |
| Rewrite the plan, then let DataFusion coerce it all. This was the design for floats | A rule sees operands that are not coerced yet. It had to run twice for a write, and count casts before and after to catch what it missed |
| **Settle each operation in turn: our rules, then DataFusion's coercion of that one operation** | Chosen |

Each rule now sees the true types of its operands, and a cast that DataFusion adds is seen where it is added, and refused if it would change a value's meaning.
`expr::language` holds the session and the rules. A table's `where` and `update` call it for one expression, and `sql::settle` for each in a plan.
The price is that an expression may be settled only once, so narrowing a scan joins two settled conditions and does not resolve them again.

These were weighed by reading DataFusion's source. Only the third, in `b37665f`, and the last were built.

## The rules

- **Intervals become durations to be compared.** Arrow orders an interval field by field, and DataFusion casts a duration to one. The other direction also folds to a constant that skips files.
  Where no duration is at hand, as in `ORDER BY` an interval, we refuse.
- **A column's zone is only for showing it.** DataFusion read text in the column's zone but a `TIMESTAMP` in the session's. Using the column's zone throughout, as Polars does, would make `landed::DATE` disagree with `day(landed)`
  partitions and with every engine behind the catalog. So all is in UTC.
- **Microseconds by default**, which reach the year 9999. This removed the special case in `CREATE TABLE`.
- **A date plus whole days stays a date.** DuckDB gives a timestamp, but then `due >= current_date - INTERVAL '7 days'` would cast the column and skip no file. With hours it is a timestamp: DataFusion dropped them.
- **A number is never a date, and a constant number is not text.** Python's values no longer pass through SQL at all. They cross as Arrow, and must fit as in an append.
- **`USING` gains a real column.** Replacing both sides' columns with one would have been simpler, but refuses `WHERE b.id IS NULL`. Probing showed the fault to be wider than reported: `SELECT * FROM z LEFT JOIN a USING (id)`
  gave the `id` of whichever table sorts first, and in a subquery a bare `id` could become the outer query's.
- **`to_duckdb` reads the filter's pickled form.** pyarrow prints a long string in a list cut short, and we took the print for the value. Substrait would need a protobuf library, and letting pyarrow prune would
  bring every file's bounds into Python and lose the skipping of row groups. The pickled form is an Arrow file with exact values. If it cannot be read, nothing is pushed down.

## The fuzzer

A typed grammar writes SQL over tables with several files, dead rows and a random partitioning. DuckDB answers from plain rows, with its optimiser off. A difference is shrunk, first its tree and then its rows.
An excuse is a second spelling for DuckDB, tied to words of `docs/sql.md`, so the answer is still compared. Excusing by the look of an answer would hide its neighbours.

On `b37665f`, the two seeds of `make test` give:

| Way in | Cases | Differed | The smallest of some |
|---|---|---|---|
| Queries | 900 | 54 | `SELECT n ... FULL JOIN s USING (n)`, `EXCEPT ALL`, `INTERSECT ALL` |
| Changes in SQL | 120 | 39 | `INSERT` of text into a column in New York's zone |
| `where=` and `delete` | 960 | 27 | a duration against an interval, `landed` against an instant, `> 2027-01-09` |
| `update` | 160 | 21 | `due = 2027-01-05` |
| `to_duckdb` | 600 | 13 | `url IN` two long strings |

Its first form missed three of the known faults. It skipped whatever DuckDB refused, and so both cases of a number as a date; now an error of type in DuckDB must be one here too.
And it put long strings in a short list too seldom. A fuzzer that has not been run against the faults it was written for proves little.

While it was being written it found that `date EXCEPT timestamp` kept the left type, that `date - date` in a filter could fail inside DataFusion, and that a `TIME` literal could not meet a column of microseconds.
After those, 47,500 cases of other seeds, through all eleven ways, gave 343 refusals and three differences. None was a wrong answer of ours:

- The year 10000 as text has a `+`. Now listed.
- DuckDB holds a day less 23 hours to be more than 2 hours. Now listed. Its `greatest` of intervals is wrong in a like way, and is left out of the grammar.
- DuckDB, reading from us, met a deliberate mistake in a row that the oracle had not looked at.

Nearly all refusals are the year 9999 meeting nanoseconds, or deliberate mistakes that DuckDB never evaluated. PyIceberg's filters are not SQL's for nulls, so it is given no `NOT`, and deletes by one comparison only.

## Mended later

A condition of 1,000 `OR`s of pairs, or a chain of 1,000 `UNION ALL`s, overflowed the stack of a debug build. Since `cecc9a1` statements are limited in size, and get a stack to match.
