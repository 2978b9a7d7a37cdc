# `'\xFF'` was stored in a column of bytes as four bytes

**Showed.** `INSERT ... VALUES ('\x41')` stored the four signs, and `DELETE ... WHERE v = '\x41'` missed the byte. This had been listed as a difference from DuckDB.

**Cause.** Arrow's casts take bytes for the UTF-8 of text.

**Fix.** Casts read and write DuckDB's escapes, also within lists and structs, and where text meets bytes (`language/bytes.rs`).

At first that missed the casts that functions add, so `SET v = concat(v, 'a')` read escapes that the bytes happened to hold. `array_to_string` of bytes did so too, and `concat(v, 1)` added the number's eight bytes, not its digit.

**Test.** `test_sql_functions.py`: `bytes_as_text_have_escapes`, `bytes_do_not_pass_through_a_function_of_text`.

**Cost.** `v::TEXT` now escapes all but printable ASCII. `arrow_cast(v, 'Utf8')` reads UTF-8, as that cast did. As in DuckDB, a function that makes text of text, such as `upper`, refuses bytes.
