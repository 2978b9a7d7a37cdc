# `regexp_like(path, '\\')` deleted the wrong rows, and `regexp_replace` dropped `$5`

**Showed.** The pattern for a backslash matched `50%` and not `a\b`. A replacement of `'$5 off'` gave `' off'`, and one of `'\\'` two backslashes.

**Cause.** DataFusion's optimiser makes a `LIKE` of a plain pattern, and forgets that a backslash escapes there. It hands a replacement to a library in which `$` names a group.

**Fix.** `regexp_like` and `~*` are kept from that rule, and a replacement is respelt (`language/patterns.rs`).

**Test.** `test_sql_functions.py`, with `-k` of `backslash` and `regexp_replace`.

**Cost.** `regexp_like` with a plain prefix skips no files. `$1` no longer names a group; `\1` does, as in DuckDB.
