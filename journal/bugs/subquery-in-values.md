# A subquery inside `VALUES` raised "Internal error"

**Showed.** `INSERT INTO t VALUES ((SELECT max(id) + 1 FROM t))` failed.

**Cause.** DataFusion works out a list while it plans, when no subquery can run.

**Fix.** A row with a subquery becomes a `SELECT`, in a union with the others (`sql/src/values.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `values_keep`. The fuzzer's `Corner` ways cover the class against
DuckDB.

**Cost.** The rows of such a list come in no fixed order.
