# Engines misread widened `uint32` columns, and lists in two levels

**Showed.** No engine found a value above 2^31, and DuckDB gave null for each element of an old list.

**Cause.** The catalog looked at a column's present type, and not at what its files hold.

**Fix.** Engines are shown [a copy](D2-timestamps-read-as-1970.md) of such a file. The test also found that Spark could read no `uint8` or `uint16` column, so own files now store those as `int32`.

**Test.** `python/tests/test_iceberg_forms.py`: the tables `widened`, `unsigned`, `items` and `legs`.

**Cost.** Such files are copied once. Format: the stored type of those two; older files are still read.
