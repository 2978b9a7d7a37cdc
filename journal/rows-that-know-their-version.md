# Rows that know their version

`t.overwrite(lake.sql("SELECT ... FROM t"))` reads its table twice: once for the query, and once for the rows that it replaces. A commit between the two was erased, and both calls succeeded. An upsert reads nothing, so it undid any commit since its query.

## Options

| | |
|---|---|
| Give `overwrite` a `since`, and warn | The one-line form would stay wrong |
| Have the overwrite start from the query's version | An append would then outlive it, as one outlives `INSERT OVERWRITE`. But that append may have been confirmed before the call began, and an overwrite must not leave such a row. It also fails for a column that was added in between, and a generator may make its scan after the write has begun |
| Put the version in the schema of each batch | It would pass through frames and into files, and refuse a write days later. Not built |
| **Let `Rows` carry their origins, and check at the last row** | Chosen |

`Origins` is a shared list, since Python hands over its sources one at a time while the write runs. A change by key takes the oldest version as `since`. An overwrite looks at the commits between those versions and its own, which is no request if they are the same. It looks in both directions: a scan that is newer than the overwrite has an append's rows, which that append would also keep.

A view knows whether it was named by a number, a time or a pin. To write such rows is to go back on purpose, so they bring no version. A transaction's own scan brings none either, since `since` would keep it from yielding.

## How often ordinary jobs land

Each job ran 30 times in a local folder, from a fresh query of its own table. The other writer appended a row about every 100 ms, outside the keys and the range. The two builds were not equally optimised, so the jobs met different numbers of appends.

| Job | Landed before | Appends lost | Landed now | Appends lost |
|---|---|---|---|---|
| Overwrite, with no other writer | 30 | | 30 | |
| Upsert | 30 | 0 of 5 | 30 | 0 of 7 |
| Overwrite of a range | 30 | 0 of 8 | 30 | 0 of 13 |
| Overwrite of the whole table | 30 | 3 of 8 | 23 | 0 of 16 |

The refused overwrites are those that would have erased an append. On a store that is further away, more will be. `INSERT OVERWRITE` and a transaction read the table once, and no append refuses them.

## What it does not see

Rows that have passed through a frame, a generator, DuckDB or `sql(tables=)`, and those of `changes`, come with no version. On a serializable table it checks only what the write replaces, and not all that the query read.
