# ClickHouse read a null list as an empty one

**Found by** a reading of the known issues, and then shown with chDB by an independent test, run by a model.

**Showed.** A null list or map came as empty, and a null struct as a tuple of nulls.

**Cause.** ClickHouse has no such nulls, and only the manual said so.

**Fix.** It is refused a table that holds one, by the search that already guards PyIceberg.

**Test.** `test_clickhouse_is_refused_nulls_that_it_would_misread`.

**Cost.** A server reads the nested columns of each file once. The whole table is refused, whichever columns the query needs.
