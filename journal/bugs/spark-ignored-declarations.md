# Spark's lengths, defaults and `NOT NULL` were ignored

**Found by** an independent test of clients and connectors, run by a model.

**Showed.** `VARCHAR(3)` stored `rotterdam`. A new column's `DEFAULT` gave nulls, and a new `NOT NULL` in `REPLACE TABLE` had no effect.

**Cause.** The conversion to Arrow dropped the first two, and the comparison of columns left out the third.

**Fix.** Each is refused. A length that only Spark enforced would not hold for other writers.

**Test.** Spark's `ColumnsTest`.

**Cost.** DDL with a length needs `STRING`, or `spark.sql.legacy.charVarcharAsString`.
