# An engine's delete took a row that a restore had brought back

**Showed.** PyIceberg's delete was refused for a racing restore, retried by itself, and then took a row that it had never matched.

**Cause.** A commit that adds no file does not say what it read. Engines check the snapshots that they skip, but Iceberg cannot say that dead rows are alive again, so they saw nothing.

**Fix.** The snapshot that stands for a restore lists a new delete file, which may be about any data file and deletes no row. Engines give up a rewrite that meets one.

**Test.** `test_a_delete_is_not_retried_past_a_restore`, and `check_rivals` in `test_spark.py`.

**Cost.** Three more puts for the load after a restore. It rests on the engine's own check, which a rewrite needs on any catalog.
