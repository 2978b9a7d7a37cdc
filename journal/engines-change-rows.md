# Trino and DuckDB change rows

Both write position deletes, which the catalog refused. To accept them is not enough: Iceberg's Java library loads the table again before it commits, checks by files, and gives up. In a trial beside 300 commits a second Trino's `UPDATE` landed 0 times of 5.
[The specification](../spec/catalog.md#changes-of-rows) has the rules.

## Who judges

| Option | Outcome |
|---|---|
| Show the latest version, and let the client check | 0 of 5. A compaction or an upsert anywhere in a file refuses it |
| **Show each of Trino's handles one version** | Chosen. It finds nothing to check. The handle's token belongs to one query, and Trino writes only outside explicit transactions |
| The same for Spark | Not built. A frame or a stream keeps its handle, and no request says which statement is asking, so those would go stale with no error. Spark keeps its rewrites, and has [a connector](../docs/spark.md) |

DuckDB loads once. Both are told to make no retry, as that would send the same change.

The trial's design subtracted the rows that were dead at the basis. Here such a row refuses the commit. Neither engine repeats an old delete in format 2, and the refusal makes a wrong basis harmless: an id that is live at the basis and is not killed later is the row that the engine read.

The change is made by the calls that Spark's connector uses. They gained `prepare_edits`, which stops before sending, since the catalog saves several tables at once, under its own idempotency key.
The rewrite of whole files did not move to them. Its range is a filter and not an expression, it spares rows that the engine had not seen, and it may double a key, which those calls refuse.

In a table with no key the core takes a merge that inserts to have read everything, so none would land beside a stream. An update looks the same. Both are sent as updates, and are refused only by [a rival](catalog-guesses-nothing.md#tables-with-no-key).

## Wrong guesses

- DuckDB was shown `merge-on-read` in the answer to a create too. It sends all those properties back, and so every `CREATE TABLE AS` was refused.
- Trino's `INSERT` used to be refused if a column changed before its second load. It now lands, with each value in its column, and that test demands so.

## Figures

`bench/catalog.py`, in an unoptimised build with the `s3` profile, a relay and a maintainer, on an overloaded machine. Each statement changes one row in a hundred.

| Rows | Offered each second | Engine | `UPDATE`, `DELETE` and `MERGE` at the first try | Medians, in s |
|---|---|---|---|---|
| 20,000 | 28 appends, 2 upserts | DuckDB 1.5 | 15 of 15. The rows matched the model, and the stream's p99 was 290 ms | 2.0, 1.9, 2.4 |
| 200,000 | 280 appends, 20 upserts | DuckDB 1.5 | 15 of 15 | 3.0, 3.5, 5.7 |
| | | Trino | 15 of 15 | 8.3, 9.5, 15.7 |

The larger run met its time limit before it compared the rows or reported the stream's p99. DuckDB 2.0 has run only the tests.

## Skipping files

| Gap | Option | Outcome |
|---|---|---|
| A null in the file | Invent a count | Not built. Spark answers `count(c)` from it |
| | Read each footer | Not built. A get for each file, every day |
| | **Record the count** | Chosen. It fits in the padding of a column's bounds, and is stored only beside both nulls and values |
| Late columns | **100 columns, and 16 for imports** | One commit may import a million files. The cost to commits of wide tables was not timed |
| Buckets | **A second spec, never the default** | Writers see no change, and imports and bundles stay in the first |

With a bucket of a UUID, DuckDB 1.5 found no row: it hashes them otherwise. So only the types that were tried in Trino and both DuckDBs are shown. The delete file that marks a restore applies only within a partition, so there is now one for each bucket.
Of 10 files with a null each, and of 4 buckets and their nulls, each engine reads 1 (`skipping.py`).
Spark, PyIceberg and Polars now do so only if the table asks for it: [with those statistics Spark deleted nulls](bugs/spark-deletes-nulls.md).

## Frame libraries

A job's snapshot properties become labels, and are shown again. Where commits were not read, older labels are withheld, so that a job finds no stale place. It may find none, as after an expiry in Iceberg.

Polars' overwrites pass beside a null, since it finds their rows itself. **PyIceberg's whole overwrite still needs `ledgerline.replaces`.** An overwrite of `x != 5` that matches every value removes the same files, and the null rows with them.
A second bait with one dead row and no bounds would tell the two apart, at two more gets for every scan. It was not built.

## Where changes of rows meet other features

The tests are in `row_changes.py`, which runs on Trino and both DuckDBs, and in `test_duckdb_row_changes.py`. The protocol of commits is unchanged, so the model and the simulation are too. `make check-rows` has DuckDB in the black-box check.

| | |
|---|---|
| Open handles, changes of columns | A name that comes to mean another column refuses it (`check_true_conflicts`). It cannot share a commit with a change of columns |
| Transactions, redone statements | DuckDB's may change its own new rows and several tables, or rest on a version before a transaction. It is never redone, and a native statement is redone after it as after any other |
| Keys | It claims those that it takes and writes, and doubles none (`check_keys`). Superseded rows stay so |
| Carried files, compaction | Rivals append, upsert and compact before each request (`check_against_a_model`) |
| Vacuum, erasure, pins | No file of the engine's stays. DuckDB's stray delete files hold no values, and a full vacuum takes them, but for one in 4,096 whose name sorts among the data files' |
| Subscribers | They see a delete, an update or a merge. The black-box check compares each version's changes with its model |
| Drop and undrop | The request names the table's UUID, and a refused one is barred, as any engine's is. No new test |
| Backup and repair | The commit is an ordinary one. No new test |
| Adopted files | Trino writes its delete files where it is told. DuckDB would write into the source's folder, so it is kept from changing such a table. It still can through a version from just before the last import left |
| The three connectors | They conflict with it as with each other. No new test |
| Read-only callers | Their token posts no commit |
| No relay | The tests have none, and the check and the benchmark have one |
