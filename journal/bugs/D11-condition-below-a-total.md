# A condition that names no column was moved below a total, and a merge emptied the table

**Showed.** `MERGE ... USING (SELECT max(kg) ...) ON id = NULL WHEN MATCHED THEN DELETE` deleted every row.

**Cause.** DataFusion moves a condition below an aggregate if it names only keys, which one with no column does. A total
gives its row all the same.

**Fix.** The rule is not let past an aggregate that has no plain key, nor is a condition that draws at random let past
anything that changes the number of rows (`language/pushdown.rs`). The whole rule could not go, since it is what skips files.
The physical rule of the same kind, of which our scans take nothing, is switched off.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `names_no_column`. The fuzzer's `Corner` ways cover the class
against DuckDB.

**Cost.** Not measured.
