# Views in the connectors, long paths, and first rows

A model that wrote none of them tried [views and replaces](../views-and-replace.md), [first rows](../first-rows.md) and [joins on a few keys](../joins-on-few-keys.md) for about 35 minutes in all, side by side. For much of that only scripts ran.
It was a lightly optimised build with assertions, on lakes in folders. The read-only caller and Trino used our store of three nodes.

## Found

All of these are fixed, and each has a test.

| What | How |
|---|---|
| **A struct's field was taken for another table's column** | In `FROM orders o, customer`, `o.customer.id` was `customer.id`. So a join on the two compared a column with itself. It needs no view and no namespace |
| **A condition compared a column with itself,** so a delete could take every row | The planner passed over the first parts of any path that the earlier fix did not know: `eu.t.id` for the table `s.eu.t`, `"s.eu".t.id`, `a.t.id` for `FROM "a.t"`, and `default.t.id` beside an alias `t` |
| **A view of ours put values under other names** after a replace | By a list of names with no `*`, as in `FROM s AS z (x, y)`; by a `*` at `TIMESTAMP AS OF now()`; and by `unnest` of a struct, which a view may no longer have |
| **A view of ours gave every row** after a rename | A column that a `*` in a subquery had lost was taken from the outer query |
| **So did a bare name in a subquery,** and a new column could take one from the outer query | DuckDB gives the same rows. The view is now refused |
| **A view of Spark's put values under other names** after a replace, or repeated rows under `DISTINCT` | Spark binds a `*` again at each read. It also casts a struct by its fields' places, which is now refused |
| **Spark swapped the columns of a view that Python had replaced** | The property with the old text's names was kept |
| Spark dropped the options of a read of a view, but for those of time travel | They are refused |
| Spark saved a view that read itself in a scalar subquery, and then overflowed its stack | It is refused |
| Flink's atomic `CREATE TABLE AS` onto a view's name failed only at its end, and left a table behind | It is refused before it starts |

The first two have one cause. The first fix had listed the paths that it knew to be dangerous. Now the planner is shown no path in which it could take a first part for a namespace.

To hold a subquery's tables to the columns that its text mentions would change what a `NATURAL` join means. So a property lists which of its bare names each had, and a read only compares. That can refuse a view whose name would have kept its meaning.

For Spark, a digest of the columns that each union and list of names had met was considered. It would have refused harmless views and missed `array(*)`. So a `*` is held as in our SQL, by a rule that learns which view it is in from a setting that only the view has.

## Left open

- Spark binds again a `*` in a view that another program saved, one over a struct, and one over `IDENTIFIER(...)`. The first is from reading.
- Spark calls a lake's view `spark_catalog.default.v`, so from reading `lake.default.v.id` names no column.
- A tuple that begins with `o.customer.id` is now refused if a table is called `customer`.

## Held

- **First rows and joins gave no wrong answer** in 25,900 queries, against a full scan that plain Python sorted and joined.
  - 91 tables had seven of 29 kinds of column each: every width of number, NaN and both zeros, decimals, times with zones, UUIDs, bytes, and texts that are cut within a character or cannot be raised. They were widened, renamed, swapped, dropped and added again, and their first rows were deleted, nulled or superseded. Files were imported from pyarrow, DuckDB and Polars, some with no bounds. Queries had offsets, ties and nulls at either end, and ran through views, at old versions and in transactions with their own writes.
  - 27 tables of over 110,000 rows had a key index, with keys of nine kinds drawn at random. Joins sought keys that had been deleted or upserted since.
  - 54 tables were adopted from Delta, Iceberg and Hive, and adopted again after changes. Delta's bounds were cut to as few as two bytes.
  - In 12 more tables of the first kind, 78 of 84 states had enough files to be searched. No fault was planted to show that these scripts would notice one.
- Over 200 statements in Spark's connector. None took a view for a table, or touched a namesake in Spark's own catalog. Five kinds of write from a stale cache of a view were refused.
- Flink and Kafka Connect, beside replaces and names that became views, and `repair` and a read-only caller. [The feature's table](../views-and-replace.md#where-they-meet-other-features) says what each does. Connect's task ran with no broker.
- Trino registered 31 exports in a catalog of its own, with ours stopped, and read each right. They had dead rows, upserts, buckets, imported files and changed columns.
