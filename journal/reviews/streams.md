# Streams, repeats and the inbox, beside restores and changes of names

Of `f9dbc12`, by someone who did not write it, and a hunt around it.

| Attacked | Result |
|---|---|
| A repeated restore whose target has expired | By reading, it holds: the log is asked by the token alone, so it cannot save anything, or call a new batch saved. One neighbour failed, which is the next row |
| 168 repeats: eight kinds of write, alone and in transactions, after a dropped or reused column, a restore, a rival write, a rename or a takeover. Each came again once its commit had expired and its files were gone | None added anything. **[A writer that was shut out did not get its expired commit](../bugs/shut-out-and-expired.md).** Fixed: all then got their first answer |
| Spark's `readStream`, started again after its table was dropped and made anew, or swapped | **[It missed the new table's first appends](../bugs/stream-in-another-table.md),** with no error. Fixed, but for one kind of start |
| 23 random histories under that stream, after the fix: deletes, upserts, compactions, restores, columns, renames there and back, restarts of the catalog, and limits on files and rows | 88 reads gave each append once. Three failed across a restore of other columns, as documented. All 20 swaps failed loudly, where three of three had missed rows before |
| Spark's sink, 135 batches into nine tables, with and without a key. Its commits lost their replies, landed late or twice, met a killed catalog, a new column, a compaction, or another table under the name | It failed and was started again 65 times. Each row was there once, and none in the other table |
| Four runs of two to three minutes on a store of three nodes that lost replies, by the inbox, by relays, directly and mixed. Five processes sent named batches, appends and transactions. Two restored, erased, changed columns, vacuumed with a grace of 8 s, swapped one table and dropped the other. They, the relays and a maintainer were killed or frozen for up to 20 s, 295 times, and some frozen writers woke beside their successors | 8,742 appends and 738 repeats were acknowledged, each at its version and once. None that was denied was there. `resolve` was right of all 16 unknown outcomes. `changes` gave the rows of all 67 restores, 20 of which copied, and `verify` passed |
| 165 erasures by key in a folder, beside two maintainers that were killed, upserts, and 80 restores to versions after the last delete | After each full compaction, no live file had the value |

Not tried: expiry of versions under those faults, damaged posts (which [an earlier review](inbox-relays-and-outcomes.md) had), and Spark's complete mode.

## The two fixes, by someone who wrote neither

| Attacked | Result |
|---|---|
| 160 writes of Spark's and 48 of Trino's, before and after the stops and tips: merges, inserts, deletes and overwrites, under both isolations in Spark. Each met an append, a delete, an upsert, a compaction, a restore or a new property, at some point of its run | The same outcome and rows each time. A version adds no manifest of its own, so the checks that pass over a `replace` miss nothing |
| `VERSION AS OF` each of eight versions, incremental reads and changelogs between each two, and the engines' procedures | The same rows. A read from the current version is now empty, where it failed. A rollback to the current version is now refused |
| A stream from the current snapshot's very time | **[Fixed](../bugs/stream-in-another-table.md)** |
| Both planners, with and without a limit and `availableNow`, across a lost history | Two older faults: **[rows given again](../bugs/stream-that-plans-ahead-repeats.md)** and **[a failure](../bugs/stream-of-what-is-available.md)**. A fix for [the hang](../bugs/stream-that-plans-ahead-hangs.md) made the first likelier, and was undone |
| `saved_by`: one lake written in seven turns by the builds before and after it, with claims, repeats under three epochs, compactions, a restore and 163 checkpoints | Every repeat got its first commit or was shut out, and both builds' `verify` passed. The older build drops the key, so it is never stale. It decides no admission, so the model needs no change |
| 96 repeats of a restore whose target has expired, by epoch and sequence, after claims, later batches and rival writes | None saved anything, or got a later instance's commit |

## The tips, by someone who did not write them

Nothing was found in the code. The first four rows also ran on the build from before the stops and tips.

| Attacked | Result |
|---|---|
| Ids from Spark's `refs`, `history`, `snapshots` and `metadata_log_entries` at three versions: in `VERSION AS OF`, and as either end of an incremental read. `TIMESTAMP AS OF`, twelve changelogs by time, names with `@v`, and the stored metadata file in DuckDB | The same rows. `refs` no longer joins with `history`, and the stored file names the version |
| Fourteen calls of procedures, tags, `CREATE TABLE AS`, `REPLACE TABLE`, and a Java transaction of two snapshots | The same were saved or refused |
| Two streams, one from a tip, that change between two catalogs which load at once, across a delete, a restore, a compaction and an overwrite | Each append once |
| The two open faults of planners | Both show on the older build too. Each file claimed too much in saying that no fix is possible, and now says what is left to try |
| A commit to two tables that is built on both tips: sent twice, and beside a rival | Saved once, or refused in both |
| Rewrites built on another table's tip and on eight made-up ids. A rewrite and an append for a dropped table, sent to its successor with and without requirements | All refused |
| Spark on a full history, which it is shown as 5,004 snapshots | Reads from a kept tip, and an update, were right. Those from a forgotten place, and a new stream, failed |

Not tried: Trino, Spark's distributed planning, and a change of day.

## The notes of places, by someone who did not write them

The first two rows compared the builds before and after them, on tables whose history had been lost.

| Attacked | Result |
|---|---|
| Spark: reads, time travel, 14 metadata tables, incremental reads, changelogs, five new streams, eleven calls of procedures, inserts, an overwrite, and a write that validates from a lost place | The same rows, but for the lost places in `snapshots`. Naming one is still an error, except in `ancestors_of` |
| Trino: reads, time travel by time, eleven metadata tables, `table_changes`, procedures, inserts and `TRUNCATE` | The same, but for the lost places in `$snapshots` and `$history` |
| Both planners across a table's 10,000th commit, a restart and then a lost history | Each row once, and then an error |
| A late sum, a day's notes gone, and a raised limit | **[Spark gave every row again](../bugs/stream-that-plans-ahead-repeats.md).** Since mended: see below |
| 20,000 lost places, about the most that a young table can have | Two reads of 121 kB in all, and 3.7 MB of metadata in each answer, which took 1.1 s in an unoptimised build |
| Full sweeps over a year, then a drop, and `verify` | The notes stay, and go with the table. `verify` passes |
| The two tests with Spark | Both fail on the older build, and passed 20 runs of 20 under load. The changed one is stricter: it took any error, and now names one |

Not tried: Spark's updates and deletes that match rows, but for the changed test's, and a catalog that cannot write, which is not supported.

## Runs of notes and copies of the metadata file, by someone who did not write them

Of `7773ac7`, and `eb75714` beside it. Nothing was found. The older build is from before all notes.

| Attacked | Result |
|---|---|
| Twelve simulations of four servers through the ends of three runs. Requests failed, stalled, lost their replies or landed up to four minutes late, and servers died between any two | Each of 37,000 noted places was in every later answer, and was found with no `sum`. Every walk ended. Seven left 1,000 objects or more: nothing clears a run later if its writer fails to |
| A shorter one is now `an_answer_has_every_place_noted_before_it_whatever_befalls_the_end_of_a_run` | It fails if a free number is taken for the end without asking whether its run has ended |
| 30 statements of Spark's, with and without its cache, and 17 of Trino's, on tables whose loads name a copy: reads, inserts, updates, deletes, merges, metadata tables and `ALTER`. Then inserts beside a native writer | The same rows and refusals as in the older build. DuckDB reads the copy |
| The catalog's own use of `metadata-location`, and cleanup | By reading, it has none. A copy goes with its day's folder, which a test now checks |
| `make test-engines`, and the new test with Spark | The five pass. It passed 20 runs of 20 under load |
| The changed tests | Two lost only their marks as expected failures, and three follow a changed signature |
| 600 drawn slices of nested lists of fixed size and structs, with nulls | 516 read back as given in both builds, and 74 only in the newer. Both refuse ten, which have a dictionary's index out of range under a null struct |

Not tried: a run's end with a real engine or on the store cluster, and a copy that is made as the day changes.
