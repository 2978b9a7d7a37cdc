# A file's own values were replaced by its folder's

**Found by** an independent test of moving in, run by a model.

**Showed.** 59.1 and 59.9 under `lat=59/` read as 59.0. So did long texts, 96-bit times and nulls.

**Cause.** A file was refused only if its statistics proved a contradiction.

**Fix.** Unless they prove agreement, the column is read, and any other value refuses the file.

**Test.** `test_a_files_own_values_must_be_its_folders`.

**Cost.** Each adoption reads that column of such files.
