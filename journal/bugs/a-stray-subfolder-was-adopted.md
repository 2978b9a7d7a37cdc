# `adopt` took the files of a subfolder that Spark passes over

**Found by** an independent test of adoption, run by a model.

**Showed.** A folder with no partitions had `a.parquet` and `old/a.parquet`. Spark reads only the first, and the adopted table had each row twice.

**Cause.** Every file under the folder was taken.

**Fix.** A folder with no partitions is refused if it has files both right in it and in a subfolder, since engines disagree on what it holds. One whose files all lie in subfolders is taken as before, and so is a catching up of a table that has such files already.

**Test.** `test_a_plain_subfolder_that_spark_passes_over_is_refused`.

**Cost.** To take all the files of such a folder, import it.
