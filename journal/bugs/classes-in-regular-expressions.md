# `\d`, `\w`, `\<` and `[a&&b]` matched other text than in DuckDB

**Showed.** `zip ~ '\d+'` held for Arabic digits, and `regexp_replace(s, '\W', '')` kept accents. That had been listed as a difference. `'a<b' ~ 'a\<b'` was false, and `[a&&b]` and `[+--]` matched nothing.

**Cause.** DataFusion's expressions have classes of every script, `\<` for the start of a word, and operations on sets.

**Fix.** A pattern is respelt first (`language/patterns.rs`).

**Test.** `test_sql_functions.py`: `a_regular_expression_means_what_it_does_in_duckdb`.

**Cost.** Those meanings are gone: write `\p{L}` or `\b{start}`. `\Q...\E` and a bare `{` are still errors.
