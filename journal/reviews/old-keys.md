# Appends beside keys that were there all along

Of `7797f5e`, by someone who did not write it.

| Attacked | Result |
|---|---|
| About 290 random histories of 70 steps against a plain model of rows. Appends by PyIceberg, DuckDB, a cached Spark's requests and commits of two tables were left open, retried and repeated. Meanwhile came unresolved upserts, `apply`, deletes, updates of keys, overwrites, compactions, over 2,000 restores, widened keys, changes of columns, expiry and pins | No key was doubled and no row lost. About 500 raced appends were saved beside a row of their key, each time an old one or a native append's. With the check of restores taken out, 1 history of 16 doubled a key |
| Refusals in those histories for which no row had come | Those looked into were for a changed definition, or were PyIceberg's own. None was looked for after an expiry or an engine's rewrite |
| Two PyIcebergs and two DuckDBs upserting eight keys for 100 s, beside native upserts, deletes, restores and compactions | None of 1,583 versions had a key twice |
| DuckDB's `INSERT ... WHERE NOT EXISTS`, with a rival before and after its first use of the table | **[It doubled the key of a transaction of several tables](../bugs/duckdb-judged-by-its-load.md).** That is older than this commit, which took away a chance refusal. Fixed. The last 86 histories had the fix, and such late readers |

The rule rests on the engine having read no version older than the one by which it is judged. No real Spark or Trino was run.
