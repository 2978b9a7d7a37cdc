# Writes of a table's own rows, and Connect's mirrors

A model that wrote none of them tried the fixes in [rows that know their version](../rows-that-know-their-version.md) and [Connect's check of its source](../connect-follows-its-source.md) for about 15 minutes, with those for engines' copies, expiry and new columns.
It used an optimised build, a real Kafka, Connect, PostgreSQL and Debezium, and lakes in folders. Expiry ran on the stand-in store. No store was given faults.

## Found and fixed

| What | Cause |
|---|---|
| **A write from a DuckDB join by name stored values under their neighbours' columns** | The [fix for a relation's first rows](../bugs/a-duckdb-relation-lost-its-first-rows.md) took columns by their places, which count a join's key twice. No release had it |
| **A mirror kept a stale column** if its source lost one column and gained two | The [check for lacking columns](../bugs/connect-kept-stale-generated-columns.md) trusted any event with more columns than the last. It missed a generated column in the same way |

## Left open

Each has an expected failure in `python/tests/known_issues/test_own_rows.py`.

- A scan that has passed through `sql(tables=)` or DuckDB brings no version, so its write undoes later commits.
- A scan's version is held only against changes of rows. If a column is renamed meanwhile and another takes its name, an overwrite puts the values in the new column and leaves the old one null.
- An upsert from a query of a serializable table is checked only for its own keys, so it allows write skew.
- A DuckDB relation over an Arrow reader gives no rows after `fetchone()`, and an append of it saves none with no error.

## What held

| Check | Result |
|---|---|
| About 20 kinds of lazy source, 12 rival changes and 18 ways to write, in and out of transactions, each varied by itself | Refused where they should be, but for the above |
| Three processes that added to counters in seven ways, beside compaction, under 7 kills and 10 freezes | 1,295 confirmed and 323 refused. The sum was 1,295, and no version took an addition back |
| A named writer's repeat from the same scan | Taken as a repeat |
| 27 types, flat and nested, appended and imported, then read by DuckDB and PyIceberg after an added and a renamed column | 22 were right, and every native file was shown in place. The other 5 are refused, as Iceberg lacks them |
| Three histories of two to four drops and undrops, over 180 days | The erased row was gone on day 97, and the retained versions that were read were right |
| 578 ordered pairs of CSV or JSON files that bring one new column, against one file with both rows | No changed value |
| Keys that shift under a deferrable constraint: 13 types, savepoints, three rows on a key, 4,000 rows at once, and five runs of up to 80 random transactions | Four runs ended equal to the source. One of the three with restarts stopped with the manual's refusal |
| A return to a backup: of a mirror, of an empty table, from before a table's successor, and with a group that 0.4.0 stored | Refused each time. The mirror was whole once its group was deleted |
| A restore, with and without `resume`, under a running and a stopped task | Refused, and after `resume` whole once the group was deleted |

## Refusals that could be narrower

- Two files are refused if only a third type would hold both, such as `1.50` and `9007199254740993`. One file with both gets a decimal.
- A transaction that upserts two scans from outside it holds both to the older one's version.
- From reading, a PostgreSQL array of one null, which `array_agg` often gives, is a bad record. Under `errors.tolerance=all` the mirror then keeps the old row.

## Changed tests

None was loosened. `DebeziumTest` split a helper, and `EarlierReleasesTest` gained two cases. `RecoveryTest` sends a record before it expects the same refusal. The test of erasure after an undrop waits as long as before, and gained a vacuum and an assertion.

`to_duckdb` refuses to cut a zoned time's nanoseconds with DuckDB's exception, and not with ours. That is right: the relation is lazy, so the error arises in DuckDB's call, and queries that do not read such a value still work.

## Not tried

Spark and Trino on copies, Java's rows that were staged for a replace, guests' backups, `repair` under a task, routes to several tables across a backup, and a killed Debezium.
