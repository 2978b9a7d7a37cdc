# Which version an engine's write is judged by

## The problem

Iceberg's protocol says which load a write was built on, and not which its rows came from. The catalog had a guess for each engine, and took a missing report of a scan to mean that there was none.
An independent test with real engines, run by a model, then [lost saved writes](bugs/overwrite-from-an-older-load.md) through Spark's cache and Polars' lazy frames, and [through Trino's two loads](bugs/trinos-replace-lost-a-slow-commit.md).

## What the traces showed

- Spark's overwrite from a checkpoint sends just what `INSERT OVERWRITE ... VALUES` sends. Only an earlier load tells that it might hold a copy.
- A statement of Spark's that scans reports it after its target was opened, and through the handle that it read by. So a report names a version.
- No frame shares the handle through which Spark commits.
- PyIceberg's `refresh()` and `load_table()` are one request, and it reports no scan.
- DuckDB's `INSERT`, its `MERGE` that finds no row, and its `DELETE` of nothing with an `INSERT` are the same two requests.

## Options

| Option | Outcome |
|---|---|
| Go by the last reported scan | Not built. A lost report loses the write again, and PyIceberg sends none |
| Forget a client's loads at its next write, or at a refusal | Not built. The frame is still there, so the engine's retry or the next statement makes the same loss |
| Give the log the oldest load as the write's basis | Not built. The client's own commits would refuse it, so a sole writer could overwrite only once |
| **Search other clients' commits between the oldest load and the one that writes** | Chosen. The log judges the rest as before, so no commit holds its place for longer |

Three things narrow it and lose nothing. A handle that commits is no read, so a session that only writes is not refused, unless it first asks whether the table exists, as an overwrite by `saveAsTable` does. A scan that is reported during the write stands for the older loads.
And a rewrite answers only for the rows that it takes, the keys that it writes and the range that it states.

PyIceberg gets a 400, since a loop that refreshes after each conflict would never end. Spark gets a 409, since its retry may find that a late report has come.

## How often everyday jobs land

Each job ran four times in a row through one client, on a quiet table and beside about 15 native appends a second. Before, every cell was 4. The machine was too busy to time them.

| Job | Engines | Quiet | Beside appends | The way that works |
|---|---|---|---|---|
| `INSERT`, with a key or none | Spark, Trino, DuckDB | 4 | 4 | |
| `UPDATE`, `MERGE` | Spark, Trino, DuckDB | 4 | 4 | |
| `INSERT` into a serializable table | Spark, Trino, DuckDB | 4 | **0** | `ledgerline.blind-appends` |
| `INSERT OVERWRITE` of other rows | Spark | 4 | 4 | |
| The same after a `SELECT` of that table | Spark | 4 | **0** | A new session |
| Append | PyIceberg, Polars | 4 | 4 | |
| Overwrite of a stated range | PyIceberg | 4 | 4 | |
| Overwrite of every row | PyIceberg | 4 | **1** | A new catalog object |
| The same, with a new catalog object each time | PyIceberg | 4 | 4 | |

The refused jobs send the same requests as ones that lose data, so no narrower rule was found. Joins, and streams of transactions, were not counted. dbt still runs twice on Trino.

One of DuckDB's quiet updates was refused in that run, which was a mistake in the rule for [serializable sources](bugs/engines-write-skew.md). Only a saved commit ended a transaction, so the table of a refused one counted as read by the next. A refusal now ends it too.

A client that has read a busy table pays for the search. An append goes on from where the last search ended. A rewrite of a narrow range reads every commit since its client's first load, each time.

## What stays open

These were reasoned from the traces, and nothing was built for them. Each has a test that is expected to fail.

| Fault | Why |
|---|---|
| Threads of one client undo each other | One thread that reads, appends and then overwrites sends the same |
| Spark reads both its table and a checkpoint of it | A `SELECT`, and later an overwrite from a scan alone, send the same |
| Trino's `START TRANSACTION` sees half of a transaction | Each statement has a new name, and a whole cluster shares one id. To refuse a load for what any earlier query lacked would refuse most joins beside a stream of transactions |
| Spark's reused frame sees half of one, after a lost report | To count every opened table as kept refuses `DESCRIBE` of one table and a later query of another, which tests now require to pass |
| A DuckDB whose clock is a little behind misses one | Its first load looks like that of a query which began just before the transaction. Each load closes 100 ms, so to refuse those would refuse most queries beside ten transactions a second |
| PyIceberg cannot scan a snapshot from before a replace | It binds a filter to the present columns, whose ids are new. So showing the old files would turn a clear error into a scan that finds no rows. The error now says to name the version |
