# SQL read `1_000` as 1, stored `00456` as `'456'`, and stored infinity for a finite number

**Showed.** All three were saved without a word. So was a `FLOAT(53)` of 24 bits.

**Cause.** The dialect took `_000` for an alias. `INSERT` did not pass through the rule of `SET`. Arrow's cast to a float
overflows to infinity.

**Fix.** Underscores are read. Every statement stores through `insert::stored`, which follows a constant up through
subqueries. A cast that may overflow a float is checked, in lists and structs too. `FLOAT(p)` has its bits.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `would_be_changed`, `stores_infinity` and `is_honoured`.

**Cost.** `1e400` and `1e300 * 1e300` are refused, where DuckDB gives infinity. Float arithmetic looks over its result.
A `sum` or a function such as `exp` still overflows to infinity, as in DuckDB.
