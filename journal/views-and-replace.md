# Views, replacing a table, and dbt

dbt could not run: it needs views, a way to rebuild a table, and namespaces. [The format](../spec/format.md) has the rules, as R23 and R24.

## What a view is

| Option | Why, or why not |
|---|---|
| A record in the lake log's state | Every process would read every view's text with each root of that log. It would have no history, and undrop and pins would be built again |
| An object that a verdict names | A new kind of file for cleanup, backup and repair to know |
| **A table's log with a query in its definition** | Chosen. Names, history, pins, backup, repair and undrop needed next to nothing |

The risk was a path that takes it for an empty table. The lake log says which ids are views, so a lookup by name refuses one at no cost, and the committer refuses rows for one. The kind could have been a bit of the id, but old ids are random.

Our SQL plans a statement as if it had no views, and looks for them only if a name is not found. So other statements pay nothing. Each view becomes a subquery, and is looked at again once the tables' versions are taken.

## What a replace is

It is an overwrite of everything whose definition has new field ids. A new operation would have been one more case in every reader of changes.
To have the committer work out what to remove would let it land beside streams. But a replace often reads its own table, and would then lose their rows. So it follows exactly the version that it names, and its writer moves that past compactions and resolves.

In the Spark connector a replace with the same columns and settings stays an overwrite, since `saveAsTable` sends one for every overwrite, and jobs that follow such a table must go on.

## Wrong guesses

- Warm handles took a table's key to be fixed for life. One refused an upsert by a key that the table had lost, and no refusal told it of the new one.
- Iceberg's Spark runtime runs another dialect's text as its own, so the catalog refuses it such a view.
- A second copy of a view's replace made another version, and a late one undid later replaces. The request's version number must now be the next.
- The catalog doubted every write by position after a replace, since all ids had changed. Across one it now goes by names.
- Spark lets no catalog have views, but expands a `V1Table` that is one. A write then takes it for a table of Spark's own catalog, so a load for writing refuses it.
- Spark seemed to read a table before it loads it to replace it, which would lose an append between the two. An append before each of its requests was either copied, or refused the replace.
- The wrapper of a change by key held its future twice, and a debug test overflowed its stack.

An attack found two wrong answers in our SQL. The planner knows a table by the last part of its name, so `a.t.id = b.t.id` compared a column with itself, and a `DELETE` took every row.
And a `*` in a view was bound again at each read, so a list of names or a `UNION` could put values under other names. A property now has the columns that it meant.
[A second attack](reviews/views-paths-and-first-rows.md) found both fixes too narrow, and the same fault of `*` in Spark's connector.

## Where they meet other features

Tests are in `api/test_replace.py`, `sql/test_views.py`, `engines/replacing.py` and the connector's `NamesTest`, unless another is named.

| Feature | A replace | A view |
|---|---|---|
| Open handles, changes of columns | A warm handle writes by the new names, or is refused. Staged rows are refused | It keeps its columns, and fails if it no longer fits |
| Transactions, redone statements | It refuses those that began before it, and waits for an undecided part. It cannot be in one | Each statement goes by the latest text. A serializable one minds the tables that it read through it |
| Keys | It may change the key, and leaves no change by key unresolved | None |
| Carried files, compaction | It passes a compaction or a resolve, and refuses one that began before it | It has no files |
| Vacuum, erasure, pins | The old rows stay for the retention, or a pin. A restore crosses it both ways | Pinned with the tables |
| Subscribers, named writers | It is refused while they hold places, and stops other readers of changes | Refused |
| Drop, undrop, backup | As any commit | As a table |
| Repair | As any commit: if it is lost, the old columns and key are back | It knows a view whose creation the lake log has lost. If a text is lost, the one before holds |
| Adopted and imported files | They stay where they lie, and a restore brings them back. Tested with imports | None |
| The catalog | From Trino and Spark | From Trino and Spark, each in its dialect |
| Spark's connector | Yes | Yes |
| Flink (`ViewsAndReplacesTest`) | Its own `REPLACE TABLE` drops and renames. Ours stops a source, after all the rows before it. A sink's place refuses ours, and once that is reset the job and its savepoints are refused | No statement takes it for a table. A job fails if its table's name passes to one |
| Kafka Connect (`TaskTest`) | Its offsets refuse one. Once they are reset, or if it has none, its commit is refused, and the records come again by the new columns and key | A running task waits for a table to take the name, as after a drop. A new one fails |
| Grants | Kept. It needs `manage` (`test_access_rights.py`) | Its reader's rights |
| Read-only callers | They read either side, with a relay or none | They read it, and follow a name from a view to a table and back |
| No relay | Nothing needs one, and most tests have none | The same |

The build from just before was run on such a lake. It read and appended to other tables, and listed the view among them. It refused to read or write the view or the replaced table, and to drop, rename, vacuum or back up.

## Checks

- The model's case `keys/replaces` has a replace beside appends, upserts, compaction, resolves and restores. Each of its two rules is removed in turn, and breaks a promise.
- The simulation's definers replace their tables, and append to and delete from them. In 96 seeds 46 replaces were saved and 14 outrun, and 3 writes from before one were refused. It has no views, and no mutant of R24.
- The black-box check's `--replacers` ran for 60 s under 41 faults of nodes, relays and replies: 65 replaces were saved and 145 refused, beside 296 saved writes and 109 compactions. No row was lost or changed.

## Times

`bench/views.py` gave these medians in ms, in [a release build](runs/release-0.4.0.md#python-java-and-the-peers) on the `s3` profile with no relay. Each is of five calls, or of three at 30 million rows. Python's create and replace leave the table empty.

| | Rows | Create a view | A sum of the table | Through the new view | Create | Replace |
|---|--:|--:|--:|--:|--:|--:|
| Python | 100 | 661 | | | 359 | 501 |
| | 1,000,000 | 697 | | | 354 | 431 |
| | 30,000,000 | 702 | | | 454 | 482 |
| SQL | 100 | 778 | 71 | 512 | 549 | 853 |
| | 1,000,000 | 757 | 65 | 478 | 915 | 904 |
| | 30,000,000 | 660 | 78 | 611 | 2,049 | 2,242 |
| The command | 100 | 1,349 | 244 | 481 | 1,284 | 899 |
| | 1,000,000 | 1,269 | 337 | 662 | 1,614 | 1,100 |
| | 30,000,000 | 1,297 | 433 | 730 | 2,686 | 2,482 |

A view's first read takes 0.2 to 0.5 s longer than its table's. Its later reads were not timed.

The next are medians of five or seven, in ms, on a local cluster of three nodes. The build was a debug one and the machine was several times overloaded, so only neighbours can be compared.

| | Rows | `CREATE VIEW` | A sum of the table | Through a view | `CREATE TABLE AS` | A replace |
|---|---|---|---|---|---|---|
| Our SQL | 100 | 108 | 66 | 98 | 136 | 108 |
| Our SQL | 1,000,000 | 97 | 213 | 236 | 3,141 | 3,394 |
| Trino | 100 | 237 | 614 | 483 | 931 | 654 |
| Trino | 1,000,000 | 205 | 381 | 323 | 3,913 | 3,734 |
| Spark's connector | 100 | 140 | 399 | 338 | 236 | 236 |
| Spark's connector | 1,000,000 | 83 | 326 | 330 | 2,124 | 2,053 |
| Spark through the catalog | 100 | 145 | 372 | 409 | 655 | 758 |
| Spark through the catalog | 1,000,000 | 162 | 437 | 452 | 6,375 | 2,740 |

Each engine's reads of the table, and its creates, came first and paid for warming it up. The test of dbt, with Trino's start and both runs, took 79 s and 107 s there.

## dbt

dbt-core 1.12 fetches a dependency from outside PyPI as it installs, so the test pins 1.10. [The manual](../docs/dbt.md) says what works with each adapter. dbt-spark was not tried on the connector.
DuckDB 1.5 and 2.0 both refuse dbt's create and rename in one transaction themselves. Why dbt-spark's snapshot misses its own staging view was not found out.
