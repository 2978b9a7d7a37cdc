# An engine's write was not refused for a serializable table that it only read

**Found by** an independent test of the catalog with real engines, run by a model.

**Showed.** DuckDB updated `a` by a value in `b`, while a native transaction updated `b` by a value in `a`. Both tables were serializable, and both writes were saved.

**Cause.** Only the tables that a request names were judged.

**Fix.** The serializable tables that the statement may have opened join its commit as reads of every row.

**Test.** `check_a_serializable_source`, on DuckDB and Trino.

**Cost.** A commit reads its client's note, beside its files. DuckDB does not say where a transaction begins, so an earlier `SELECT` of a serializable table that has changed refuses its next commit once.

**Left.** Another cursor of DuckDB's can hide a load from this rule, and a replace is not checked.
