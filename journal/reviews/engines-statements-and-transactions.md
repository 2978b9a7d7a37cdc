# Engines' statements, transactions and large copies

Of `04af678`, by someone who wrote none of it. There `make test-engines` passed: Trino's four tests, and the compatibility kit with just the listed failures.

| Attacked | Result |
|---|---|
| About 700 transactions of DuckDB's that create, alter, rename, drop and fill tables, against its own tables | Each that was acknowledged was right. **[One that creates a table is saved table by table](../bugs/duckdb-splits-a-transaction.md),** which is open |
| About 170 DuckDB queries of two tables, beside up to 20 transactions a second | None saw half. Reading the code showed **[a gap of under a millisecond](../bugs/duckdb-and-its-own-millisecond.md),** which is fixed |
| 160 transactions of PyIceberg's, of up to five writes and changes of columns, some creating their table, against its SQLite catalog | The same rows, or refused |
| 73 scripts of Spark's: procedures, branches, DDL, merges and odd properties. Most ran on plain and partitioned tables, and against Iceberg's Hadoop catalog | The same rows, or refused with nothing changed. Old versions stayed readable, and the lake verified |
| Spark's changelog and Trino's `table_changes`, across upserts, restores, compactions, restarts and a second catalog's loads | 230 were right, as were 140 reads of a snapshot by id. The others were refused |
| Seven races of 30 s in which Spark, PyIceberg and a native writer changed the same rows, beside compaction and cleanup, through two catalogs that lost answers, one of them killed often | No acknowledged change was lost or doubled, and no refused one was saved |
| A column or member that was added or restored, with values, before each request of a rewrite by Spark, with and without its cache, and by PyIceberg | All 205 kept the values |
| Copies of 162 and 170 MiB, of an import and of a sorted file from before a widening, with millions of dead rows | Right in all four engines |
| Edge values in 32 kinds of column, rewritten by Spark and PyIceberg, and copied by DuckDB and Trino, away from UTC | The same, or refused, but that DuckDB can write -0.0 as 0.0, as it does to any Parquet file |

**Left.** DuckDB's insert into a column of fixed binaries is refused. So is Spark's `DROP TABLE ... PURGE`, by Spark itself.

Not attacked: Trino across a change of day, and DuckDB beside hundreds of transactions a second.
