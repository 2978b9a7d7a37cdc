# Cheap loads

A trial at `e26faa0a` found three costs. [The specification](../spec/catalog.md#loading) has the rules that replaced them.

| Cause | Seen in that trial, with the `s3` profile |
|---|---|
| Each carried file was copied out | 1,800 gets and as many puts for one load beside 300 commits a second, which took 1.2 to 2.5 s |
| Each of Trino's loads edited notes | 19 of the 26 requests of a quiet load, which took 490 ms |
| Each of its tables was compared with every earlier one | 74,000 gets to list the columns of 200 tables |

The floor is one look at the head for a quiet table, which is about 35 ms through a relay. A busy one adds a round of gets and a round of puts, and half a build's wait in a crowd.

## Bundles

| How a position in a bundle finds its row | Outcome |
|---|---|
| A `_row_id` column | Not built. A commit would have to read the bundle, and a write needs nothing of the cache |
| Only runs of consecutive ids | Not built. Twenty upserts a second break each second's appends into twenty runs |
| **Its name lists its files** | Chosen. 512 ids take 128 digits, and the log has the rest |

The trial's design hid a compacted member's rows as dead ones. Here a bundle is dropped once any member leaves, and the rest are bundled again. So it is just one more file to the builder, and compaction mostly takes whole bundles anyway.

The first thought was to keep a bundle in `data/shown/` under one member's id. But that member may stay for ever, and the bundle would then hold the others' erased values. In the day's cache it has the bound that manifests have, with no change to cleanup.

Bundles broke two things that had rested on a version always having the same files.

- The check that a snapshot leaves nothing out counted files. It now counts live rows, and needs no cache.
- A stream's place is a snapshot's id and a count of files. The id of bundled appends is therefore hashed from the bundles too.

Spark overwrites a partition only if no file has rows of another, so its bundles keep to one partition.

## Brief mirrors

A history that every server shares costs a get before each build, nine to thirteen puts, and two more rounds after them. Only Spark and PyIceberg use it. The others get a mirror that says nothing of what lay between its versions: four puts in one round.

We had guessed that nothing depended on the two being one. Twelve tests did, as they read by PyIceberg a version that DuckDB had loaded. So a brief build also adds to the history of a calm table, in the background.
An outside case of the previous release then failed where the brief load came first, before there was a history. So a new history of a calm table begins with the version that was last shown briefly.

## Trino without notes

Its token holds the lake log's position, as a native transaction's cut does. That replaced the comparison of openings, and the refusal of a write to a table that was held back.
The query now begins at its exchange of tokens, and not at its first load. One test took two tokens in advance, and had to take the second later.

## Figures

In simulated time with the `s3` profile and no relay (`cargo test -p ledgerline-iceberg --lib costs -- --nocapture`):

| Trino's loads | |
|---|---|
| 50 a second, beside 300 appends a second | A median of 344 ms, where the aim is 300, and 27 puts a second |
| The same, when each build first read the head again | 367 ms and 18 puts a second |
| Of 200 tables that were never loaded | 2,438 gets and 1,034 puts |
| The same again | 1,560 gets and no put |

`bench/catalog.py` ran twice with a relay, in an unoptimised build on a machine that other work overloaded. The loads that one core serves were not timed, nor Iceberg's reference catalog. The changes were not timed apart.

| Medians, in ms | Load average near 100, beside 30 commits a second | Near 200 to 300, beside 300 |
|---|---|---|
| Trino's load, quiet | 35 | 68 |
| Trino's load, beside the stream | 277 | 3,951 |
| PyIceberg's, quiet and beside the stream | 32 and 1,047 | 28, and not reached |
| DuckDB's, quiet | 404 | 311, with one read of the log fewer |
| DuckDB's `INSERT` | 1,142 | 822, with its note made meanwhile |
| PyIceberg's append | 1,261 | 1,081 |

The second run's four seconds are not explained. They may be the machine, or the search for superseded rows that each build makes.

They did not come back in one run of [a release build](runs/release-0.4.0.md#python-java-and-the-peers) on a quiet machine, beside 300 commits a second whose p99 was 109 ms.

| Median / worst, in ms | Quiet | Beside the stream |
|---|---|---|
| A plain load | 24 / 43 | 251 / 321 |
| Trino's | 24 / 63 | 263 / 326; eight at once 358 / 550, with 21 new objects a second |
| DuckDB's | 298 / 450 | 264 / 376 |
| PyIceberg's | 25 / 44 | 895 / 1,268 |
| DuckDB's `INSERT`, and PyIceberg's append | 819 / 925, and 1,009 / 1,342 | |
| DuckDB's `UPDATE`, `DELETE` and `MERGE` of 10,000 rows, all at the first try | | 1,977 / 2,053, 1,715 / 1,787 and 2,462 / 2,513 |

## What is left

- **DuckDB's load cannot reach 50 ms.** It waits 100 ms for clocks, and then commits an empty record.
- **A small commit is over 700 ms.** In a trace of DuckDB's, the catalog made six rounds in turn: the head, the list, the manifest, the footer, the rows and their copy. Then came the commit. Enclosing the copy and reading a small file once would save two.
- **PyIceberg's load beside a stream** still writes a snapshot for each of 256 appends while its history is short.
- **Each file with new dead rows costs a put,** so upserts spread over many files pass 30 puts a second. One shared delete file would not, but it applies only within a partition, and would fail each of Spark's rewrites.
- Answers are not compressed, and have no ETag.

## Where it meets other features

| | |
|---|---|
| Changes of columns, open handles | A bundle is written in the columns of its day, and made again where a copy would be (`test_duckdb_and_pyiceberg_read_a_bundle_after_its_columns_have_changed`) |
| Transactions | `test_a_named_query_has_all_from_before_it_and_no_later_transaction_on_any_server`, and real Trino with a transaction before each request |
| Keys, compaction, restores, restarts | `test_duckdb_and_pyiceberg_read_and_rewrite_bundles_whatever_befalls_their_files`, which also reads incrementally |
| Vacuum, erasure, pins | `a_bundle_leaves_the_bucket_two_days_after_its_load_though_its_files_stay`. A load that was paused past its version takes its bundles back with its manifests. A pinned version is bundled like any other |
| Drop and undrop, backup and repair | A bundle is cache, and is never referred to. A stored brief mirror is used only if its version has its time. A handle names its table by id |
| Adopted files | They are never carried, so never bundled |
| Subscribers, the three connectors | They do not read the cache |
| Read-only callers | The server writes, as before |
| No relay | The tests of costs have none. A warm load is then eight gets of the head |
