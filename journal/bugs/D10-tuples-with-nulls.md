# `(a, b) < (1, 10)` was true of nulls, and deleted them

**Showed.** The rows `(1, NULL)` and `(NULL, 50)` were deleted.

**Cause.** Tuples are structs, and Arrow puts a null member first.

**Fix.** Wherever tuples, structs or lists are ordered (comparisons, `BETWEEN`, `ANY`, sorts, windows, `min`, `max`,
`greatest`, `least`), a key stands in for each in which a null member comes last (`language/order.rs`). That is DuckDB's
order, which the documents promise. The standard would call both `<` and `>` unknown there; `docs/sql.md` says which holds.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `takes_the_rows` and `null_member`. The fuzzer's `Corner` ways
cover the class against DuckDB.

**Cost.** Such values are encoded before they are compared.
