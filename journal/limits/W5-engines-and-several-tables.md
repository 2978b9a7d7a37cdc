# An engine's query on plain names may see a transaction in one table and not in another

**Fixed** for DuckDB, which reads as of its own beginning, and [is refused if its clock is ahead](../bugs/A5-duckdb-saw-half-a-transaction.md).

**Fixed** for Spark, and for Trino with `session=USER`: see [the design](../whole-transactions-for-engines.md), which also says what is left.
This file once held that no fix was possible, as a join's loads look like those of two queries. They do, but a join has yet to read the first table's list of manifests, and Trino can name its queries.

In PyIceberg each load is a read of its own.

A pin or a past time in the namespace's name gives one instant for all tables, in any engine.
