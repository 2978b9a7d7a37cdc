# `~` matched any part of a text, and `SIMILAR TO` took no regular expression

**Showed.** `DELETE ... WHERE name ~ 'b'` took `abc`. The documents promise the answers of DuckDB, which does not.

**Cause.** DataFusion follows PostgreSQL in both.

**Fix.** Both match a regular expression with the whole text (`language/patterns.rs`). A written pattern of `SIMILAR TO` with
`%` or `_` is refused, since the two dialects read it differently.

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `regular_expression`.

**Cost.** A search for a part needs `.*` or `regexp_like`.
