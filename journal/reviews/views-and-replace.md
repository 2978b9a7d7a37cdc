# Views, replaces and namespaces

The author of users and grants tried [these](../views-and-replace.md) for about 25 minutes, in two sittings. For some seven of those, only scripts ran while faults of grants were being fixed.
It was a debug build, in folders and on our own store of three nodes, with Python, SQL, the command, PyIceberg and DuckDB. Trino, Spark, its connector and dbt were not used.

## Found

| What | How | Since |
|---|---|---|
| **A delete took rows that it should not** | In `DELETE FROM b.t WHERE EXISTS (SELECT 1 FROM a.t WHERE a.t.id = b.t.id)`, both columns were the inner table's | Fixed. Of 18 more such statements, each gave the right rows or was refused |
| **A view gave one column's values under another's name** | A `*` was bound again by position, after its table's columns had moved. It showed with a list of names, in a `UNION`, and as repeats under `DISTINCT` | Fixed, and tried again |
| A rename moved a table out of its namespace | `ALTER TABLE a.t RENAME TO z` put it in `default`, under that namespace's grants | Fixed, and tried again |
| An engine's append from before a replace is a bad request, and not a conflict | The new table has a key, which the old files seem to lack | A known issue |
| `information_schema` says `public`, which names nothing | | A known issue |
| A poor error | `TIMESTAMP AS OF` a time when the table's name was a view's | Left |

## Held

- 65 statements on views and namespaces, against DuckDB, but for the above and some clear refusals: named subqueries that shadow tables, correlated subqueries, writes that read a view of their target, and texts that are hard to print again.
- 111 seeds of 70 random steps by three warm handles, against a plain model. Replaces changed the key, the types, the order and the partitions, beside upserts, merges, restores, compactions, pins, undrops, vacuums and a backup. All 186 staged writes and transactions from before a replace were refused.
- 344 replaces that kept every row raced eight kinds of writer for 200 s, through 31 kills and pauses of the relay, the catalog and the store's nodes. In 780 reads no row was lost, doubled or in the wrong column.
- Four handles replaced a counter by itself plus one, and it ended at the number that succeeded.
- Engines' stale deletes, overwrites and changes of columns were refused. So were `since`, a yielding transaction and a serializable read across a replace.
- No command took a view for a table.

## Changes to existing tests

- `test_spark.py` expected `REPLACE TABLE` to be refused, and now checks its rows. That is as strict.
- `test_iceberg_repeats.py` also sends each request for views twice. That is stricter.
- Two of the kit's tests have left the list of failures, and four have moved within it. Trino's tests now run with views on.
