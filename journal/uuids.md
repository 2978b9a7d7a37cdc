# UUIDs

A column of UUIDs was stored as 16 plain bytes, and SQL compared those with the 36 letters of a UUID's text ([N1](bugs/N1-uuid-never-matched-its-text.md)).

## In the definition

A new type would stop 0.1.0 from decoding the definition, and it would call the table corrupt. So a UUID is a `fixed_binary: 16` field with `uuid: true`, and the table takes up the reader feature `uuid`.
Bounds, buckets and the hashes of keys are those of the bytes, so none of that code changed.

## In SQL

Arrow marks a UUID on the field and not on the type, and DataFusion drops the mark in `CASE`, `coalesce`, `min` and most else.

| Option | |
|---|---|
| Go by the mark | `min(id) <> '…'` would still be wrong, and so would every table that 0.1.0 made |
| Hold UUIDs as text within SQL | Capitals would not match, bad text would pass, and each scan would pay for the conversion |
| **Take every 16-byte value for a UUID when it meets text** | Chosen. It needs only the type, and mends old tables too. Plain 16 bytes are now cast to text as a UUID |

Only a result needs the mark. `sql/src/uuids.rs` traces each 16-byte column back through the plan, and marks it unless it comes from a column of plain bytes.
`uuid()` still gives text, because programs call text functions on it.

A column without the mark may still be compared with text of exactly 16 bytes, as in 0.1.0. That includes a UUID which a subquery computed, where such text matches nothing instead of failing.
The planner offers no hook for text beside a UUID in a `VALUES` list that is not inserted, or in `FULL JOIN … USING`. Those fail and need a cast, as do `nvl2`, `map_extract` and `||` of lists.

## For engines

Iceberg's Java library compares UUIDs as two signed numbers, and Parquet orders them as bytes. With the usual statistics, Spark 4.1 with Iceberg 1.12 found none of a file's four UUIDs by `=`, and `max(id)` threw.
It also holds filters against dictionaries, and no bounds are right in both orders for `<`. So files give UUID columns no ends and no dictionary, manifests give them no bounds, and another writer's file that has either is shown as a copy.

The log still has each file's bounds, so Ledgerline skips files. It cannot skip row groups by a UUID, other than through the key index.

## Other extension types

Keeping the name and metadata of any extension type would need a feature for each table, and SQL would still see only the storage: a month of pandas' as a count from 1970. So they are refused, with the storage type to cast to.
JSON is text wherever it is, so it is taken as values for a text column, and from files and SQL.
