# A Delta column's default for older rows became null

**Found by** an independent test of moving in, run by a model.

**Showed.** After `ADD COLUMN state string DEFAULT 'open'` and `CONVERT TO DELTA`, Spark read `open` where the adopted table had null.

**Cause.** `EXISTS_DEFAULT` was passed over.

**Fix.** A file that lacks such a column is refused.

**Test.** `test_a_delta_columns_default_for_older_rows_does_not_become_null`.
