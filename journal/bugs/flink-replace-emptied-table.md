# A failed `REPLACE TABLE` in Flink left the table empty

**Found by** an independent test of the connectors, run by a model.

**Showed.** `CREATE OR REPLACE TABLE t AS SELECT ... FROM t` failed, and `t` had no rows.

**Cause.** Flink has the catalog drop and create the table before it plans the job. It stages a replacement only if a session's setting asks for that.

**Fix.** The catalog passes the new definition on to the sink, and drops nothing. The job stages its rows for a reserved table, which takes the name once they are saved. The sink also honours the setting, for `CREATE TABLE ... AS`.

**Test.** `ReplaceTest`.

**Cost.** The catalog knows a replacement by its caller's stack. No commit moves a name from one table to another, so the name is missing between the drop and the rename.
