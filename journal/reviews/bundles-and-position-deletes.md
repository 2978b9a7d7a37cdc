# The catalog's bundles, buckets and changes of rows

A review of [engines' changes of rows](../engines-change-rows.md) and what came with them, by somebody who wrote none of it. It ran real engines against plain models, in an unoptimised build with a store cluster.

## Found

- **Lost data:** [Spark's `DELETE` by `<>` or `NOT LIKE` took the rows with a null](../bugs/spark-deletes-nulls.md). Fixed. It was found by asking what an engine may now *prove* from the new statistics, where the tests had asked what it may skip.
- **A wrong answer:** PyIceberg's `count()` of `v != 5` included a bucket of nulls. Fixed by the same change.
- Polars' `DELETE` that takes only whole files is refused on a table with a null, with advice that only PyIceberg can follow. Nothing changes. Open.
- A client that gets brief answers may write a snapshot property, and is never shown it again. That write used to be refused. Open.

## Held

| Check | Engines | Size |
|---|---|---|
| `SELECT` and `DELETE` by `<>`, `NOT IN`, `NOT LIKE`, `>` and tests for null, over mixed files, files of nulls and buckets | DuckDB 1.5 and 2.0; Trino and Polars for some conditions | 10 conditions on 3 tables |
| Random changes by the engine, among bundles, unresolved upserts, compaction, restores and undrops, with and without a key and buckets. Rows, filters and aggregates were compared with a model | DuckDB 1.5 and 2.0, with transactions, PyIceberg's deletes, Polars' overwrites and restarts of the catalog | 6 seeds of 28 steps each |
| The same | Trino; Spark | 2 seeds of 20 steps; 1 of 16 |
| A rival just before the commit: upserts, deletes, compaction, restores, a rename, a new column, undrop, a new table of the name, and a vacuum that expires the version. The statement is refused and changes nothing, or comes whole after its rival | DuckDB 1.5's `DELETE` and `MERGE`; Polars' `UPDATE`, `DELETE` and `MERGE` | 168 races |
| A stream over bundles in buckets, four files at a time, across a compaction and a restart | Spark | 112 files |
| Updates through two catalogs in turn, each read through the other | DuckDB 1.5 | 12 |
| A change of one of two rows with the same key, and a delete of a row that supersedes another | DuckDB 1.5 | 1 each |

By reading, only a handle within a named query is frozen, and only an exchange of a user's token from Java 22 or later names one. Spark sends no such exchange, so its frames and streams get no frozen answer.
A bundle lies in the day's cache and is made only from live files, so it is erased with the manifests.

**Not tried:** loads across midnight, a catalog that is killed within a commit, a search of the bucket for a bundle's erased value, ClickHouse, NaN, and partitions by time.

## Changes to existing tests

| Change | Verdict |
|---|---|
| Trino's second token is taken after the transaction | Sound. A token now fixes where a query begins, and a new test holds a token from before the transaction to leave it out of every table |
| Trino's `INSERT` beside a change of columns lands | Sound, and stricter: no error is suppressed, and the rows are those of an insert that came before the change |
| Five refused snapshot properties are labels | Sound. A new test shows each kind kept and shown again, and sinks' places are still refused. A job can now miss its own label, which is a known issue |
| The test of a rewrite behind a stuck load is deleted | Sound. Its function is gone: a rewrite counts rows in the log, and waits for no load before it commits |
