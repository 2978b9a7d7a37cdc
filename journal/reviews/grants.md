# Grants, by users of the catalog

The author of views tried [users and grants](../access.md) over 31 minutes. About half of that went to fixing faults of views, and the rest to reading the gate and using it.
It was a debug build on our own store of three nodes, with plain requests, PyIceberg and DuckDB. Trino, Spark, Ceph and a real issuer were not used.

## Found

| What | How |
|---|---|
| The keys of an adopted table read all of its folder | That took in a file that the adoption had skipped, and a later one that another table had imported |
| A writer can leave objects that nothing removes | Keys in its own folder with `..`, `./`, `//` or a control byte outlasted every vacuum, and the purge of the table. No other object was harmed |
| The audit log misses changes that were not answered | 12 kills of the catalog left 5 tables with no line. 3 had no creator's grant, as the specification allows |
| A grant on `public`, or on a misspelt namespace, succeeds and gives nothing | `information_schema` shows that name for `default` |
| Keys are lent for a view, by its id | They reach only its own empty folder |

Each went to the feature's author with a script. [Its entry](../access.md) and [the known issues](../../docs/known-issues.md) say what became of them.

## Held

- 4,320 random steps on two catalogs, with nodes killed, each held against a plain model: grants, groups, creates, renames, drops, undrops and replaces of tables and views, listings, loads, and what the lent keys could put.
- No object that a lent key reads had another table's values, name or statement, after a transaction and an insert across the two. It could not copy one either.
- Commits that named another table's manifest list, and one transaction with a table whose right had gone.
- A staged table after its right was revoked, and its keys after it was created, dropped and moved.
- Pins and times after names had passed between tables. A handle's token on other tables, and after its own had left its namespace.
- 25 races of two users for one name, and of a grant with a drop and an undrop.
- A backup refused every user.

## The fixes, tried again

A model that wrote none of the three fixes read them and tried each for a few minutes, on our own store.

- Of 40 random layouts of an adopted folder, 17 were refused by `adopt` or the lender. In the other 23 the keys read every file of the table. They read nothing deeper, hidden or beside its folder, and wrote and listed nothing.
- No spelling of a view's id or name got keys, before or after it was dropped.
- 15 kills of the catalog amid creates left 85 tables. The line from before a change has its user and path, but a new name is in the request's body. So 41 of those tables were named in no line. That is a known issue.

## Changes to existing tests

Each is as strict as before. `costs.rs` only follows two signatures, and Trino's driver takes an optional user.
