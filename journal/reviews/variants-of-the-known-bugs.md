# Variants of the bugs that were known in 0.1.0

The variants were written from each bug's description, before its fix was read. They ran in a folder, unless a row says otherwise.

| Kind | Tried |
|---|---|
| Columns left out | Arrow, pandas, Polars, DuckDB, dicts, streams and SQL; transactions that race each other kind of write; tables of 0.1.0. Also on the store, with no relay, with new ones, and mostly with one of 0.1.0 |
| UUIDs and extension types | 32 conditions and 11 joins or subqueries, on new columns and those of 0.1.0; keys, files, imports, partitions and nested fields |
| Doubled keys | 22 statements and scripts, five types of key, and races. Also on the store, with and without relays |
| Starting a lake | Eleven calls at seven places with no lake, ten commands, and a folder that goes away |
| Empty overwrites | 28 sources, alone and in a transaction |
| The command and settings | 19 text files, 33 properties, `--as-of` after a rename or a drop, and the counts of large deletes |
| Erasure | Ten ways to remove a value, with a retention of a second. Only the Parquet files were searched |
| Signal handlers | Ten calls, each under a timer whose handler repeats it or appends |
| SQL's new refusals | 32 ordinary queries near them. None was refused |
| Buckets and servers | Imports on the store with a listing that lags 3 s; MinIO and credentials on a mock; the catalog and the console with no token |
| The log | A repair after lost verdicts, and a join of tables that a transaction first read apart |

The examples in 0.1.0's documents run unchanged with `LEDGERLINE_CREATE=1` and `LEDGERLINE_NO_TOKEN=1`.

## Found

- `apply` goes by a key's last row even if that row is partial, so earlier rows of the batch give it no values. That is the documented rule, and [it stayed](../partial-upserts.md#choices).
- Polars gets a UUID as bytes, so its own filter on the text matches nothing. The same goes for DuckDB with a column that 0.1.0 made, which is stored as plain bytes. Neither was changed; `where=` matches in both.
- A UUID column of 0.1.0 refuses text as a key or a value from Python, and in a CSV file. It takes `uuid.UUID` objects.

Engines, read-only credentials, clocks that leap and servers off loopback were not tried.
