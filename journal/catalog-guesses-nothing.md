# The catalog guesses neither keys nor queries

Iceberg's protocol leaves out two things that the catalog needs: the columns by which an upsert looked for a row, and the query to which a load belongs.
The catalog had come to guess both, and each guess left a narrower bug on one side and a false refusal on the other. Now it refuses what it cannot know. [The specification](../spec/catalog.md) has the rules.

## Tables with no key

An upsert that finds no row arrives as an append, so two of them could add one row twice.

| Option | Outcome |
|---|---|
| Take the first columns for the key | [Missed upserts by a later column](bugs/upserts-by-a-later-column-doubled-a-row.md) |
| Also any one or two columns that tell the table's rows apart | Missed three columns, columns with repeats, writes of over four million values and first rows. It also [refused 4 of 15 true appends](bugs/guessed-pairs-refused-plain-appends.md), by chance |
| Never refuse an append, as Iceberg's own catalogs do | Not built. Both upserts are saved, with no error |
| Refuse only if the two writes share a value in some column | Not built. It is sound for equality, but real tables always share a status or a day, and DuckDB can join by any expression |
| Let a delete that is followed by an append pass as an overwrite | Not built. A transaction that deletes and then upserts sends the same, so it leaves a narrower bug |
| **Refuse new rows that missed any rival's** | Chosen. It reads commits and no rows, and 230 lines of guessing went |

**Cost.** PyIceberg or DuckDB jobs that race to append to a table with no key, or to overwrite different ranges of it [without stating them](reviews/catalog-without-guesses.md), must set `ledgerline.blind-appends` once. So must a job that outlasts the table's retention.

**Who is a rival** mattered little while rows were compared, and now decides everything. Engines' appends were known by their idempotency keys, which staged native appends have too, so a stream of those would have refused every engine.
The catalog now sends a basis with rows that are in doubt, and the log's own `has_read` marks them. One wrong guess was that every engine's append should stay a rival: a plain `INSERT` of Spark's then refused the PyIceberg job beside it, for nothing.

## Queries

Spark's second load of a table was held back if the session's last loads looked like one query's two rounds. Four statements that scan nothing look the same, and then missed a transaction of the last 30 seconds.
Now only a query with a name is held back, and Spark is always shown the latest version. Its earlier tables are [revoked](whole-transactions-for-engines.md), so a join beside a stream of transactions is refused more often. The figures there put it at 25 of 30 and not 6, which was not measured again.

Trino without `session=USER` was refused one load for each stale opening, and that load might be another query's. It is now refused every plain name, with the setting in the error.

## Requirements and properties

`assert-ref-snapshot-id` was passed over for `main`, because every write sends it and a stream would fail them all. But so a transaction that required another table to be unchanged was saved though it had changed. The ids of the partition spec were not even parsed.

| Option | Outcome |
|---|---|
| Check `main` for every request | Not built. No engine's append would land beside a stream |
| Check it as the request comes | A commit can come between the check and the save. `test_a_requirement_holds_when_the_transaction_is_saved` puts one there |
| Make the table a serializable read | Not built. It would pass a new column, which `assert-current-schema-id` must not |
| **A write's own parent is judged by rows. All else is looked at again while the commit holds its place** | Chosen. A table that is only required gets a part that changes nothing |

`history.expire.max-snapshot-age-ms` was stored and shown, while versions expired by `retention`. To honour it would also let a copied setting of five days cut a table's history at the next vacuum, where Iceberg expires nothing until it is asked.
So it is refused, with Delta's like settings, in the core, where every interface passes.

## Where it meets other features

- **Keys:** a table with a key is as it was. Its appends claim their keys.
- **Transactions:** a native transaction's append is a rival only if it read that table. A part that only requires a table waits behind its queue as any read does.
- **Compaction, imports and streams' batches** are no rivals. A restore is one.
- **Vacuum:** if the commits since the load have expired, nothing shows that no rival came, so the write is refused.
- **Backups and adopted tables:** stored properties stay, and the catalog hides those that it would refuse.
