# DuckDB 2.0, DuckDB's time travel, and ClickHouse

The package allows any DuckDB from 1.5 on, but only 1.5.5 was tested. A trial of newer clients, run by a model, found three faults.

## DuckDB 2.0 beside a stream

DuckDB 1.5 looks up the start of its transaction in the log of snapshots, where the catalog puts [twins](bugs/A5-duckdb-saw-half-a-transaction.md). DuckDB 2.0 reads the current snapshot, unless the table is newer than its transaction, and then looks in the `metadata-log`.
The catalog gave none, so 12 of 12 queries failed beside 4 commits a second. The error advises `iceberg_use_metadata_log = false`, and 5 of 5 queries then saw half a transaction.

| Option | Outcome |
|---|---|
| Date the answer early | 8 of 8 queries were torn |
| A signed URL of the catalog for each 100 ms | 8 of 8 were whole in the trial. Not built: the catalog does not know its own address behind a proxy |
| **A metadata file in the bucket for each twin** | Chosen. One function now says what is shown for each moment, and both logs are made from it |

The answer is always dated ahead, since only a look in the log refuses a clock that is ahead. Each load stores its own files, because a file names the folder that dates its writer's uploads. That costs a put and a get for a quiet table.
With the log turned off, DuckDB reads the current snapshot, so that is unreadable if the table has had a transaction since DuckDB connected. DuckDB 2.0 retries a refused commit on the current snapshot, and so lost the true error in 12 tests. A retry sends the same rows, so it is told to make none.

DuckDB 2.0 refuses a transaction that it cannot send as one request. So it may stage tables, and its `CREATE TABLE AS` is all or nothing.

## Time travel that gave today's rows

Under `AT (TIMESTAMP => ...)`, DuckDB 1.5 finds a twin, sees that it is dated in the future, and takes the table for missing. It then reads any Python frame of that name, which in a notebook is often the table as it is today.
DuckDB 2.0 read the twin itself. It is now given none in its log of snapshots, which ends the matter there.

A plain query and `AT` look in one log, by one function. They differ only in the schema that they take, and in that check of the date.

| Option, with DuckDB 1.5.5 | Outcome |
|---|---|
| Give the twin a schema that cannot be read | Fourteen were tried. `SELECT *` failed or gave nulls, and `count(*)` gave today's count with every one that loaded |
| Add a manifest whose partition only that schema has | The mismatch is thrown in a background task, and aborted the process, in a plain query |
| List each version exactly | Not built. A slow clock would miss its own insert, and a hot table needs a list for each commit |
| Give twins only for the last seconds | Not built. It refuses slow clocks and long transactions that are served today, and those seconds stay wrong |
| **Refuse DuckDB's question about the namespace, which follows each miss** | Chosen |

That question is also asked after a true miss, which the catalog has seen, and by `CREATE SCHEMA` and `DROP SCHEMA`, which it cannot tell apart. A transaction remembers a true miss, and asks again with no load, as two inserts from one frame do.
So the guard stands down if the client has had a true miss since it last loaded that table. Twins are now given only for the last hour, so a table that has been quiet for longer needs no guard.

**What is left.** After such a true miss, DuckDB 1.5 still reads the frame, as it does [beside another cursor](reviews/catalog-without-guesses.md). `CREATE SCHEMA IF NOT EXISTS` of a namespace is refused once if it comes within 30 seconds of a read in it. DuckDB prints only the status of that refusal, even with a reason phrase of our own.
`test_what_the_guard_of_duckdb_1s_misses_costs` and `test_duckdb_1_reads_no_frame_for_a_time_after_a_true_miss` have both.

## ClickHouse

ClickHouse reads the metadata from its file, and looks for that under the table's `location`. Showing it the cache as the location made it look for the manifests in a folder that does not exist. The table's home cannot be the location, since Trino's `remove_orphan_files` would delete the log.
So it gets a copy in `foreign/metadata/`, which cleanup takes as it does any upload.

The first trial ended with a `DELETE` of the table: a session of chDB drops the tables of its catalogs as it closes. So ClickHouse is refused every write.
Its requests name no query, so each of its tables is a read of its own, as in PyIceberg.
