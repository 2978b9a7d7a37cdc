# Some queries that DuckDB answers are refused

**Open.** Each is an error, never a wrong answer. `test_what_duckdb_answers_is_not_refused` is expected to fail.

**Showed.** Mostly in DataFusion's own words, in [random subqueries](../reviews/sql-names-and-writes.md):

| A correlated subquery that | Instead |
|---|---|
| reads the outer row in the `ON` of an outer join, in a side that may be null, in a union, or under a window other than by `=` | Write a join |
| is an aggregate with a condition on the outer row alone, as in `(SELECT count(*) FROM a WHERE c.z > 7)` | Put that condition in a `CASE` around it |
| stands for one value, and meets the outer row other than by `=`, or has [groups that may be several](subquery-repeated-the-outer-row.md), even where the rows make them one | Write a join |
| has a `LIMIT` after it has met the outer row, other than `LIMIT 1` for one value | Join, and number the rows |
| reads a query two levels around it | Write a join |
| stands for one value in `ON`, in the `ORDER BY` of `DISTINCT` or `GROUP BY ALL`, or in an aggregate with grouping sets | Select it in a subquery first |
| [draws or numbers its rows](subquery-ran-twice.md) after it has met the outer row, under `ANY` or `ALL`, other than `= ANY` and `<> ALL` | Write a join |
| has [a total among its groups](subquery-lost-its-total.md), as `ROLLUP` does | Join to a grouped subquery |
| joins groups or `DISTINCT` rows that meet the outer row other than by `column = ...`, or filters them by another subquery | Write a join |
| has two tables with a name that a subquery within it uses bare | Give the name its table |

A debug build also refuses some scalar subqueries with both a join and `GROUP BY`, by a check that DataFusion makes there after each rule.

So is a named subquery that reads the outer row, if it is used twice and draws or chooses its rows. And one with a `LATERAL` that is so used, if [another `WITH` gives its name](two-named-subqueries-of-one-name.md). One with a `LATERAL` is too, if a derived table that draws, limits or aggregates has its name as an alias: rename either.

Some names are refused too. In `SELECT max(y) AS k ... HAVING k > 2`, `k` is the tables' column if they have one, as in PostgreSQL, and so must be grouped.
After `USING (k)`, grouping sets of `k` do not let `a.k` be selected, nor the reverse.
`DISTINCT ON` cannot be sorted by the number of a computed column that has no name.
In a merge's `WHEN NOT MATCHED`, a bare name that both sides have is ambiguous, though one side has no row.

So are a few [stacked queries](../reviews/stacked-queries.md): a sorted `UNION ALL` whose sides have equal or constant columns, which fails DataFusion's check of its own plan;
the minus of a `rank` or an `ntile`, which are unsigned (cast them); and `unnest` in a result that selects a column and gives its name to another.

So are two aggregates or windows that differ only in brackets, as `sum((a + b) * 2)` beside `sum(a + b * 2)`.
A struct that is made and cast in a result can be cast before the query's `WHERE`, and so fail at a value in a row that is left out. Use `TRY_CAST`.

So are [some uses of nested values](../reviews/nested-values.md), which DataFusion has no rule for (`test_nested_nulls.py`): `m[k]` with a column as the key (use `map_extract`),
a struct that meets a tuple, text sought in a list of numbers, `array_remove` of a struct (which DuckDB lacks), a boolean sought among numeric keys, and a map of structs whose keys or fields need a cast. SQL cannot store a null list in a fixed list of structs that hold another: `append` can.
[A tuple that begins with an expression](tuple-that-begins-with-an-expression.md) cannot be selected, nested, or sought in a subquery: put a column first.
A recursive query that builds new values for a column with required parts must cast its first term, as the error says.
One whose first term selects a correlated `count` fails with "field nullability differs" if the other term cannot give a null there: count in a `LATERAL` subquery instead.

**Cause.** DataFusion runs a correlated subquery only as a join, and can make one only of some shapes.

**Tried.** Rewrites for single shapes: an inner join's `ON` is now made a filter, and columns that are equated with the outer row pass through groups.
A subquery that stands for one value is made an aggregate, which takes its first row under `LIMIT 1`, and otherwise fails at a second. One in `GROUP BY` or within an aggregate is computed first. `bool_and` and `bool_or` follow a moving frame as sums of floats do. `test_what_datafusion_cannot_plan_is_answered_as_in_duckdb` shows these.
The minus of a rank is refused by the planner before any rule of ours sees it.
The rest needs a general way to join a subquery to the outer rows' distinct values, which was not tried.
