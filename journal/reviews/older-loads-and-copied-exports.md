# The catalog's rule for older loads, its guards, and exports with copies

A model that wrote none of these fixes tried them for about 20 minutes with Spark, Trino, both DuckDBs, ClickHouse, PyIceberg and Polars. The catalog and the store were separate processes. The machine was busy, so the times are rough.

## What it found

Three faults were mended: [a late report of Spark's](../bugs/late-report-passed-for-a-fresh-scan.md) and [Polars' copied catalogs](../bugs/polars-copied-catalog-forgot-its-loads.md) each lost a saved write, and [a mistyped pin](../bugs/missing-pin-taken-for-a-rename.md) refused a right commit.
The others stay open. No mend was built for them, and each has a test that is expected to fail.

| Fault | What a mend would meet |
|---|---|
| Polars' overwrite by name, with no `catalog`, undoes the writes since its scan | Its two calls are two clients with nothing in common |
| PyIceberg's upsert from an older load brings back a deleted row | It sends an append. To refuse that refuses every client that appends a key again |
| An overwrite of a range from an older load brings back a deleted row under another key | The range is not stated. The bounds of the removed files would catch some, and only the whole table would catch all |
| A frame overwrites another table that has taken its table's name | Loads are noted by id. A note of each name's table would catch it |
| Another cursor's read hides a serializable source from DuckDB's commit | Cursors share an id. The oldest load since the last commit would catch this, but not another cursor's commit |
| DuckDB 1.5 saves rows before a rename that fails, after a `DROP TABLE IF EXISTS` of a missing table | It remembers the miss, so the rename asks nothing |
| A query of ClickHouse's that names one table twice sees two versions, as it did before | It names no query, so a refusal would strike every second query of a busy table |

## What the fixes cost ordinary use

| Job | Before | After |
|---|---|---|
| Trino's `INSERT` into a table with no key, racing two DuckDBs' | 10 of 10 land | 3 of 10. With a key, all land |
| ClickHouse's queries beside three transactions a second | All 72 answered, 9 of them torn | 38 refused, and 2 torn, which named a table twice |
| Of those, plain queries of one table | All 24 answered | 8 refused |
| A read of an unchanged table by Trino, ClickHouse or PyIceberg, while the bucket refuses the catalog's puts | Answered | Fails, as DuckDB's always did |
| PyIceberg's upserts through one catalog object, beside appends of other keys within their bounds, or beside appends and compaction | Not run | 1 of 4. The refusal lasts until there is a new object |
| Spark's overwrites by `saveAsTable` in one session, in turn with another writer | Not run | 1 of 3. `CREATE OR REPLACE TABLE` lands each time |
| PyIceberg's overwrite of a stated range, 6,000 commits after its client's first load | Not run | 7 s each time, and 0.4 s at first |

After a conflict in a table with no key, the error says to load the table again. PyIceberg may then be refused once more, and is only then told to make a new catalog object.

## What held

- Five writers each added 1 to a row of their own: by PyIceberg, Polars and Spark from an earlier load, and by DuckDB and a native update. Each request went to either of two catalogs, which were killed or frozen 15 times in 70 s. All 91 saved writes were there once, and none of the 35 refused. One of unknown outcome was not saved.
- Spark's seven ways to overwrite or replace from a checkpoint or a cached frame lost nothing. Nor did the remedy, `newSession()`, though sessions share Spark's cache.
- PyIceberg's four ways to write a row from an older load undid none of five kinds of rival.
- Trino's and DuckDB's inserts, updates, deletes and merges all landed beside streams of appends, upserts, deletes and transactions, each of under 50 commits a second. A stream of overwrites refused all but the deletes in a table with no key.
- No frame was read for any of 15 forms of a past name, in either DuckDB. A time after the last commit gave an error or the right rows in every engine.
- Trino, DuckDB, ClickHouse and PyIceberg read a backup, and its next round still ran.
- Exports by 0.4.0 and by this build, with copies and in place, outlasted both builds' full vacuums and went with their pins. A copied export named nothing outside its folder, and one that was killed was finished.

## The tests that the fixes changed

| Test | Verdict |
|---|---|
| The two in `costs.rs` | **Looser, by the fix's real cost:** 1.1 puts for each table of each query. The crowd's limit went from 300 to 850 puts, and a warm query's from 0 to 220. The limits on gets stand |
| ClickHouse's imported files | As strict in eight of nine steps. One now checks the refusal, where it had accepted a wrong value |
| A lost report, and another cursor's refusal | Stricter: each had asserted a wrong result |
| DuckDB's slow clock and true miss, Trino's transaction, Spark's reused frame | Rightly turned into expected failures. Trino's lost a check that the next test also makes |
| Trino's insert of a key that it has seen, an append to a serializable table, and labels that are not shown | As strict, of a new refusal |
| DuckDB's insert beside a restore that changed nothing | It now expects a refusal that is needless, and still checks the rows |
| Racing inserts with no key, an upsert's retry, three overwrites and replaces after a read, and a time in a backup | The checks stand, but each job was changed to avoid a new refusal. So they no longer show that the old job lands, and it does not |

## Not tried

Users with lent keys, a store of several nodes, 300 commits a second, clients that are days old, Spark's streams, and exports of files of gigabytes, which are held in memory whole.
