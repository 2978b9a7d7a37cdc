# `VALUES` inside an insert's query took the table's types, so 7.5 was saved as 7

**Showed.** `INSERT INTO t SELECT id, kg FROM (VALUES (7.5, 1)) v (kg, id)` saved 7.

**Cause.** DataFusion hands the target's schema to every `VALUES` of an `INSERT`.

**Fix.** DataFusion plans only the query, and never learns of the target (`sql/src/insert.rs`). A plain list is cast cell by
cell, by the rule of `SET`. `CREATE TABLE (columns) AS` goes the same way.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `values_keep`. The fuzzer's `Corner` ways cover the class against
DuckDB.

**Cost.** None.
