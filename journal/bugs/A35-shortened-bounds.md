# Spark's `min` and `max` of a fixed binary column gave values that no row has

**Showed.** They were 16 bytes long, in a column of 32.

**Cause.** Spark answers from bounds where Iceberg says that they are whole, and ours are cut short.

**Fix.** A fixed binary's bounds are withheld unless they are whole. So are those of text and binaries if the table's properties tell engines that metrics are `full`, where Spark would do the same.

**Test.** `python/tests/test_iceberg_forms.py`: the tables `fixed` and `texts`.

**Cost.** Engines skip no files by those columns.
