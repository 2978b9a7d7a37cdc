# `nullif` gave its value in the type in which it was compared

**Showed.** `SET id = nullif(id, 0e0)` changed 9007199254740993 to 9007199254740992, and `nullif('00456', 1)` was 456. This had been listed as a difference from DuckDB.

**Cause.** DataFusion casts both arguments to their common type, and gives back the first as it is then.

**Fix.** Ours gives the first argument untouched, and compares as `=` does (`language/once.rs`).

**Test.** `test_sql_functions.py`: `nullif_gives_its_first_argument_unchanged`.

**Cost.** The comparison is compiled for each batch.
