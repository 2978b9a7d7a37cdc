# Engines' row changes conflict by row

[docs/engines.md](../docs/engines.md#writing) says what it does. The options that lost were ruled out by reading Iceberg's Java client, Trino and DuckDB, and were not built.

## The problem

The catalog refused delete files. So Trino and DuckDB could not change a row, and Spark rewrote whole files. Turning a path and a position into a row id is the easy half.
The hard half is that Spark and Trino judge conflicts themselves before they send anything. They walk from the newest snapshot back to the one that they read,
and give up if a snapshot on the way removed a file that they name, or added any delete file that their condition might touch. For a `MERGE` that is every delete file.
Beside streaming upserts and a compactor, no merge would ever have reached the log.

## The options

| Option | Trouble |
|---|---|
| Show what happened, as before | One delete of another row, or one compaction, fails the merge |
| Give the engine the same snapshot again when it reloads to commit | A reload looks like any load. A token that marks one handle would also freeze its streams |
| Label the other commits `replace` | Passes the check for deletes, but not the one for missing files. And streams would no longer stop at a delete |
| **No snapshot owns a manifest, but for the appends** | The engine's checks are gone, so the log must know what it read |

Those checks open only the manifests that a snapshot says it added. Ours now say that snapshot 0 did. That removed code: the manifest of removed files, the statuses of entries, and a sequence number for each delete file.

## What that cost

- **A changelog scan would have been silently wrong**, as it reads the same manifests. The snapshot for the other commits now lists two that do not exist, and that belong to the snapshot after it. The checks pass over them, and a changelog fails.
- **The engine's checks were a second line** behind the folder `foreign/v<version>/`, from which the catalog learns what was read. Spark takes the folder when it starts to write, so a table that another query
  has reloaded meanwhile gives too late a version. Rows are still safe: a position delete that names a row already dead at that version is refused. A racing insert of a key is not caught in that gap, and was not before.
- **A retry relies on those checks too.** PyIceberg's delete of whole files was refused by the log, reloaded, saw no conflict, found no whole file left to drop, and reported success with the row still there.
  Reading its retry loop found that, and a test showed it. Engines are now told to retry no commit.
- **Spark merges a file's old deletes into its new ones** by default, and fails if the old delete file is no longer there. The property `write.delete.granularity=partition` stops that.

## Trino reads one version and writes to the folder of a later one

We took that gap for a corner of Spark's cache. The first race against Trino 483 fell into it: Trino had read version 350 and written under `v364/`. It loads a table once for a query, and we had
checked that in its source. But Iceberg's `newTransaction` reloads, after planning. Only the check for rows that were already dead stopped the commit, and a racing insert of a key would have passed.

| Option | Trouble |
|---|---|
| Take the version at the time in Trino's query id | Rests on a clock, and on whole seconds: a statement would conflict with the one before it |
| Look up each new key, and refuse a duplicate | Needs a guess at how recent a duplicate must be, and does nothing for serializable tables |
| **Answer a load with the caller's token and the version, which Iceberg's client then uses for that table** | Right only for an engine that keeps no table between queries, and Trino's requests do not name it. So it must send a header |

A change of rows that carries Trino's query id and no version is refused, with the settings that it needs.

DuckDB ignores the folder for its delete files, and puts each beside its data file. It sends the version that it read as the parent, so nothing is lost, but such a folder must not be taken
for a version, and cleanup does not look for strangers in `data/`. The catalog deletes them once the commit is saved.

## One run at a larger size

Spark, with two executors of one core, merged 100,000 keys into 5 million rows while three writers upserted other keys at random and a maintainer compacted. It landed at the first attempt, after 34 s and 915 other commits.
That was a debug build on a busy machine, so the time says nothing. The merge of 10 million keys into 500 million rows has not been run.

## Rows of the same commit

DuckDB deletes by position what its own transaction inserted, and Flink does so for a key that comes twice between checkpoints. Those rows have no ids until they are committed.
A `kill` relative to the commit's first row would have changed the format and every reader. The catalog writes such a file again without them, as a native transaction does.
