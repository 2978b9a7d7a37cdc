# Uncommitted and removed files of Databricks' Parquet folders were taken

**Found by** an independent test of moving in, run by a model.

**Showed.** A failed job's file doubled its rows. The folders were made in Databricks' form, and not by it.

**Cause.** Its markers passed for hidden files.

**Fix.** `import/jobs.rs` reads them, and refuses a file that its job has not committed or that a later one has removed.

**Test.** `test_a_file_that_databricks_would_pass_over_is_refused`.

**Cost.** A get for each marker, and for a list of such files a listing of their folders.
