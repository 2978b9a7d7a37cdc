# Where the new rules meet

Seeded histories on the real programs, by a model that wrote none of those rules.

## Found

A transaction that yields and adds a column by `merge_schema` gave up whole keys to an upsert that had all the older columns. In either order that upsert would have kept the new value, which was lost. A committer calls an upsert whole by the columns that are saved, and the yield believed it. Three of the first 131 races showed it.

## What held

| Attack | Oracle | Size |
|---|---|---|
| Jobs that yield, of up to five writes to two tables, beside partial and nested upserts, stale handles, merged schemas, compactions and undrops. These jobs added no column | A twin lake that ran the writes one at a time | About 1,170 races, of which 490 yielded |
| Seventeen statements, overtaken in two waves by the same rivals and by restores and swaps of names | The same | 295 races |
| Eleven statements whose source, of 200 rows or of 300,000 under a small memory limit, changed only where the first run had found no match | The same | 22 races |
| Reads in turn by scans, `get` and joins, beside transactions, swaps of tables' names and undrops | The list of snapshots | 145 races. Two read tables that were opened before a swap under their old names, as handles do |
| Sixty random steps of writes, changes of columns, restores, vacuums with no retention, pins, backups and takeovers, with two named subscribers that kept copies through their stops | A list of rows | 151 histories |
| `upgrade` of copies of the golden lakes and their backups, killed twice at a random sync, with writes, drops, purges, pins, places and backups tried between and after | The rows, pins and places | 45 histories, with 86 kills. Imported tables were left out |
| One to four lost segments in one or two logs, after yields, pins, undrops and batches, and then `repair` and another backup | Each table's earlier versions | 85 histories. Each was whole, or named what it had lost |
| `pin` of 130 tables beside transactions and vacuums, killed every other time | The sum of all tables | 15 pins, and 14 kills |
| Nested rows with nulls, empty lists and missing fields under `merge_schema` | Dicts laid over each other | 449 histories |
| 99 other spellings of a CSV file and a JSON file, upserted with `--merge-schema` | The plain file | None was misread |

Only the statements ran on the store. The rest ran in folders or in memory, with no relay, and no older release was running.
