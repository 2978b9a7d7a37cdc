# PyIceberg reads a null list of structs as an empty list

**Open.** The fault is PyIceberg's, and a rewrite by PyIceberg stores what it read.

**Showed.** In PyIceberg 0.12 a column of `[{"n": 1}]` and null came back as `[{"n": 1}]` and `[]`. DuckDB read the same file rightly.

**Cause.** It does the same to a table that it has written itself, in its own SQLite catalog, with no part of Ledgerline involved.

**Fix.** None: the file is in Iceberg's form, and there is no other form for such a null.

**Test.** `test_pyiceberg_reads_a_null_list_of_structs` in `python/tests/test_iceberg_forms.py`, expected to fail.

**Cost.** None.
