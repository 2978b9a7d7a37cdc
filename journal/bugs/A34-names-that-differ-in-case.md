# DuckDB showed a dropped column's values under a name that differs only in case

**Showed.** An imported `note` was dropped, and showed in a new column `Note`.

**Cause.** Imported files have no field ids, and DuckDB matches their names whatever the case.

**Fix.** Once two fields have had such names, engines are shown [copies](D2-timestamps-read-as-1970.md) of the imported files, which have ids. A file whose path changes so is shown as replaced, so a rewrite that spans the change fails.

**Test.** `python/tests/test_iceberg_forms.py`: `test_a_dropped_column_does_not_show_under_a_name_in_another_case`.

**Cost.** Such a table's imported files are copied once, and its earlier snapshots are forgotten.
