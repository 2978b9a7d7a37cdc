# A set operation miscounted after `DISTINCT ON`

**Showed.** `SELECT DISTINCT ON (id) depot ... EXCEPT ALL ...` removed every copy of a row.

**Cause.** Any `DISTINCT` on the left was taken for rows without duplicates.

**Fix.** Only a `DISTINCT` of whole rows is. A sibling: an `ORDER BY` outside brackets took the place of the one by which
`DISTINCT ON` chooses its rows, and is now kept apart from it (`sql/src/grouping.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `distinct_on`. The fuzzer's `Corner` ways cover the class
against DuckDB.

**Cost.** None.
