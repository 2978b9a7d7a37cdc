# A merge read nulls from the side that had no row

**Showed.** `WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = s.v` set every such `v` to null, and `WHEN NOT MATCHED THEN INSERT VALUES (s.id, v)` stored a null for the target's `v`.
`INSERT VALUES (row_number() OVER ())` counted the rows of other clauses too. DuckDB and PostgreSQL refuse all three.

**Cause.** Every clause is planned over one outer join.

**Fix.** A clause's condition and values may not name a column of the side that has no row, even in a subquery, and a change may have a window only in a subquery (`sql/src/edits.rs`).

**Test.** `test_a_change_reads_only_the_rows_that_its_clause_has`.

**Cost.** `UPDATE t SET n = row_number() OVER (...)` is refused too, as in DuckDB.
