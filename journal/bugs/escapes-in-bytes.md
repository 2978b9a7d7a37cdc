# `'\xFF'` was stored in a column of bytes as four bytes

**Showed.** `INSERT ... VALUES ('\x41')` stored the four signs, and `DELETE ... WHERE v = '\x41'` missed the byte. This had been listed as a difference from DuckDB.

**Cause.** Arrow's casts take bytes for the UTF-8 of text.

**Fix.** Casts read and write DuckDB's escapes, also within lists and structs, and where text meets bytes (`language/bytes.rs`).

**Test.** `test_sql_functions.py`: `bytes_as_text_have_escapes`.

**Cost.** `v::TEXT` now escapes all but printable ASCII. `arrow_cast(v, 'Utf8')` reads UTF-8, as that cast did.
