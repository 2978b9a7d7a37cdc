# The catalog without its guesses

A model that wrote none of it attacked [the refusals](../catalog-guesses-nothing.md), [DuckDB 2.0 and ClickHouse](../duckdb-2-and-clickhouse.md) and [readers' copies](../readers-copies.md), with real clients.

## Mended

| Fault | Fix |
|---|---|
| DuckDB 1.5 read a frame for `AT (TIMESTAMP => ...)` if it had loaded another table in between, as a query that compares a join with its past does | The guard suspects every recent load, and not only the last |
| A scan's report that the catalog lost, in a restart or an error, let two merges add one row. The guess at a key had covered that by luck | Silence counts only if this server has been up, and has lost no report of that client's, since the handle was opened |
| Through a cache that 0.3.0 built, PyIceberg's delete failed with "a removed file is not in the parent snapshot" until the table's next commit | A carried file is known by either key |
| With no key, overwrites of disjoint ranges refused each other, even if each stated its range | Only a rival whose rows may lie in the stated range counts |
| `repair` called a reader's copy the file of a lost commit | It passes over `data/shown/` |

The first try at the overwrites left a stated range to the log alone. An overwrite then passed an upsert of a row in its range, since the log lets any append come later.

## Left open

| Fault | Why no rule was made |
|---|---|
| With four cursors, about half of DuckDB 1.5's queries of a past time read the frame | Cursors share an id, so one refusal ends the guard for all. One refusal for each load would fail `CREATE SCHEMA IF NOT EXISTS` as often as the client had read |
| That statement is refused once after a read | It sends the same request as a miss |
| A report that is lost on its way, or by another server | Nothing else tells Spark's merge that only inserts from its `INSERT`. To doubt them all would refuse racing `INSERT`s in every table with no key |
| Overwrites of disjoint ranges that do not state them are refused | A delete and an upsert in one transaction send the same |
| ClickHouse's join can see half a transaction | A trace showed that it reads each table's list of manifests, and a subquery's rows, before it loads the next table. So nothing can be revoked, and it names no query that could be held back |

## What held

- DuckDB 2.0, in three cursors on two servers, beside 145 transactions with compactions, updates and new columns: 65 whole and fresh answers, 4 refusals, and none wrong.
- 108 rounds of upserts, deletes, compactions and restores, with a vacuum after each and a retention of 3 seconds. No file was missing from a retained or pinned snapshot, or from its `Scan.files()`. `verify`, `repair`, a full vacuum and a backup that engines read then passed.
- Deletes that were made before and after 0.3.0 built its cache, read at every version by three engines.
- ClickHouse on 26 kinds of column at their extremes. Four are refused. It has no null list or map, and no time of day, as the manual now says.
- Of 18 properties, those for history, isolation, encryption and Ledgerline's own misspelt ones were refused. `delta.constraints.*` and hints for engines' writers are stored, and Ledgerline does not act on them.

## Tests that had changed

| Test | Verdict |
|---|---|
| Spark's checks in `whole.py` | Too loose: beside a stream, every plain query could be refused. Now a query at a named time must answer in each round, and a plain one once the stream ends. A scripted transaction may refuse a query only if it came after its first load |
| The slightly slow clock | Too loose: it took a refusal at any time. Now only if 4 seconds have truly passed |
| Races that gained `ledgerline.blind-appends`, and the deleted cases of guessed keys | As strict, given the rule's cost |
| Trino without `session=USER`, and expected failures that now name their wrong value | As strict |
