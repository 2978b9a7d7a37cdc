# A migrated Iceberg file's own column won over its partition

**Found by** an independent test of moving in, run by a model.

**Showed.** A file with no ids under `day=2` held 1 and null. Spark read 2 twice. The adopted table gave the file's values, and a filter missed them.

**Cause.** The column was read by its name, and the partition's value was recorded as its bound.

**Fix.** Such a file is refused unless it holds only the partition's value, as in a Hive-style folder.

**Test.** `test_an_iceberg_file_without_ids_must_have_its_partitions_value`.
