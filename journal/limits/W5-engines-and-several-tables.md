# An engine's query on plain names may see a transaction in one table and not in another

**Fixed** for DuckDB, which reads as of its own beginning, and [is refused if its clock is ahead](../bugs/A5-duckdb-saw-half-a-transaction.md).

**No fix is possible** for Spark, Trino and PyIceberg. Each loads one table at a time, reads its current snapshot, and sends nothing that names a query. Take a load of `a`, a transaction in `a` and `b`, and a load of `b`.
If the loads are two queries, the second must see the transaction, which was acknowledged before it began. If they are one join, it must not. Spark 4.1 loads each table twice for a query and reads by the second load, so the first load of a new query looks like the second of a join.
Nothing that is served can differ either: a table's token and settings serve only that table's handle, and the second load comes from no handle. To refuse the second load would refuse every query that follows a transaction.

A pin or a past time in the namespace's name gives one instant for all tables, in any engine.
