# A computed NaN was less than every number, so `x < 0` deleted it

**Showed.** After `density = kg / m3` with two zeros, `delete("density < 0")` took the row. Such a NaN also sorted first, and
grouped and joined apart from a typed one.

**Cause.** Arrow orders floats by their bits, and on x86 `0.0 / 0.0` has its sign bit set.

**Fix.** A NaN is made the usual one wherever it enters an expression: as a column is read, after any operation that computes
a float, and after an aggregate (`language/floats.rs`). A plain scan still gives the bits that were stored. The fuzzer then
showed that `-0.0` differed from `0.0` in sorts, windows, `nullif`, `CASE`, `count(DISTINCT)` and `EXCEPT ALL`; see
`order.rs` and `zeros.rs`.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `one_nan`, `stored_nan` and `two_zeros`. The fuzzer's `Corner`
ways cover the class against DuckDB.

**Cost.** One more pass over each float that SQL reads or computes. A SQL `UPDATE` writes the usual NaN for any other in the
rows that it changes.
