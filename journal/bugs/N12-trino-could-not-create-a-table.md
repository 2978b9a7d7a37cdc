# Trino could not create a table

**Showed.** "The catalog decides the property write.format.default". Behind that, a `CREATE TABLE AS` that failed left an empty table.

**Cause.** Trino sends `PARQUET` in capitals. And it stages a table only if its namespace has a location.

**Fix.** The fixed properties are compared in any case. Java clients are shown a location for each namespace, `chosen-by-the-catalog`, and a table that is asked for there lies under its id like any other.

**Test.** `test_trino_creates_tables`, with Trino.

**Cost.** Engines show that location when they describe a namespace. Nothing is stored there.
