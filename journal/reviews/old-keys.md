# Appends beside keys that were there all along

Of `7797f5e`, by someone who did not write it.

| Attacked | Result |
|---|---|
| About 290 random histories of 70 steps against a plain model of rows. Appends by PyIceberg, DuckDB, a cached Spark's requests and commits of two tables were left open, retried and repeated. Meanwhile came unresolved upserts, `apply`, deletes, updates of keys, overwrites, compactions, over 2,000 restores, widened keys, changes of columns, expiry and pins | No key was doubled and no row lost. About 500 raced appends were saved beside a row of their key, each time an old one or a native append's. With the check of restores taken out, 1 history of 16 doubled a key |
| Refusals in those histories for which no row had come | Those looked into were for a changed definition, or were PyIceberg's own. None was looked for after an expiry or an engine's rewrite |
| Two PyIcebergs and two DuckDBs upserting eight keys for 100 s, beside native upserts, deletes, restores and compactions | None of 1,583 versions had a key twice |
| DuckDB's `INSERT ... WHERE NOT EXISTS`, with a rival before and after its first use of the table | **[It doubled the key of a transaction of several tables](../bugs/duckdb-judged-by-its-load.md).** That is older than this commit, which took away a chance refusal. Fixed. The last 86 histories had the fix, and such late readers |

The rule rests on the engine having read no version older than the one by which it is judged. No real Spark or Trino was run.

## The fix for DuckDB

Of `0dde77e`, by someone who did not write it. Nothing was found to fix. In each case a real DuckDB began, and then a transaction of two tables upserted its key, or another.

| Attacked | Result |
|---|---|
| `INSERT ... WHERE NOT EXISTS` and `MERGE`: alone, after an empty insert or update, around an `ALTER TABLE` or a change of properties, after a rename, with a second table, with retries allowed, and serializable | Refused for its own key, and saved beside another. So DuckDB always sent the twin as its parent. A plain insert of an old key was saved |
| A restart of the catalog between the load and the insert or the commit, once with its history of snapshots lost | The same. The id needs no state. Two catalogs were not run side by side |
| The twin's version expired after the insert | The same, but the refusal speaks of the expiry |
| No twin: expired before the load, a new definition, or 70 later transactions | The insert fails at the signpost, even if it reads nothing. So the signpost is never a parent |
| `DELETE`, `TRUNCATE` and `UPDATE` after a twin | Refused, as without one. No row changed |
| About 380 random rounds beside upserts, deletes, restores, compactions and restarts | No key was doubled. Of 63 refusals, each was for a key that a rival had written, deleted or restored |
| Other ids taken for a twin's, by reading | An engine's own ids are never kept, so none is a first parent. A span's id comes out above 2^61, and so means the latest version, as before |

The tests of the catalog pass, and so do those with a real Spark. Trino and the compatibility kit were not run.
