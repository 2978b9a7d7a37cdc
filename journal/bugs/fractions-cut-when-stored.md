# SQL cut a fraction or a time when it stored it, so `SET kg = kg * 1.19` saved 11 for 11.9

**Showed.** 7.5 was saved as 7, and 10:00:00.7 as 10:00:00. That was neither what was given nor what DuckDB stores.

**Cause.** A value was stored through a plain cast, and Arrow cuts.

**Fix.** It is rounded to its column as in DuckDB, in lists, structs and maps too (`language/stored.rs`). A time of day or a
duration, whose digits DuckDB would keep, must fit. A written `CAST` still cuts, as `docs/sql.md` has always said.
The same file now sees a constant number through `coalesce`, a subquery or a list, so `coalesce(00456)` is no text.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `round`, `is_not_cut` and `would_be_changed`.

**Cost.** One more pass over such values. Statements that cut now round.

**Tried.** Refusing them, as `append` does, was weighed. It would stop `SET seen = now()` on a column of milliseconds.
