# `adopt` took an older metadata file after a rollback

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** An Iceberg table was rolled back, and a catch-up changed nothing. The metadata file from before the rollback was then accepted, and brought its rows.

**Cause.** A catch-up that changed no row saved nothing, and so did not note which file it had followed.

**Fix.** A later metadata file is always noted.

**Test.** `test_a_catch_up_that_changes_no_row_still_shuts_out_older_metadata`.

**Cost.** Such a catch-up makes a version.
