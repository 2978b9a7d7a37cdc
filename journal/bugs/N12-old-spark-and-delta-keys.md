# Spark with Iceberg before 1.10 could not read a lone `int64` key

**Showed.** Selecting the key threw "Cannot support vectorized reads". A table with no key worked.

**Cause.** Such a key is delta-encoded, which Iceberg's vectorized reader learnt in 1.10.

**Fix.** The catalog shows those releases the property `read.parquet.vectorization.enabled=false` for such a table. Writing keys plain would not have helped the files that exist, and would make every new one larger.

**Test.** `test_java_before_iceberg_1_10_is_told_to_read_a_lone_long_key_row_by_row` checks the catalog's answer. Spark 3.5 with Iceberg 1.9.0, 1.9.2 and 1.10.0 was run by hand on files that 0.1.0 wrote.

**Cost.** Those releases read such a table row by row.
