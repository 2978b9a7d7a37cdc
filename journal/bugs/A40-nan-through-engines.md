# Filters through Spark and DuckDB's Iceberg reader missed NaN and -0.0

**Showed.** Both left NaN out of `x > 5`, and DuckDB out of `x <> 1` and `x = 'NaN'`. Spark left -0.0 out of `x = 0` and `x >= 0`.

**Cause.** They skip row groups by Parquet's ends, which leave out NaN. Iceberg's Java library also tells the two zeros apart, in bounds and in dictionaries.

**Fix.** A column chunk with a NaN is written with no ends, and one with a zero with no dictionary. A bound that is zero is withheld. An imported file that holds either is shown as [a copy](D2-timestamps-read-as-1970.md).

**Test.** `test_iceberg_floats.py`, which compares both engines with a table of DuckDB's own.

**Cost.** A column of few distinct floats with a zero among them takes more room. Engines skip no file by a float column that ends at zero.
The first load reads the floats of every imported file and copies those with a zero or a NaN, which may be most. Own files from before this fix stay as they are until they are compacted.
