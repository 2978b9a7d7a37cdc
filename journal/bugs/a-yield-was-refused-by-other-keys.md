# A job that yields was refused by a condition on other keys

**Found by** the black-box check of streams, written by a model.

**Showed.** Once a partial upsert was due to be laid over one of its rows, a delete of `k >= 100` refused a job that wrote only the key 1.

**Cause.** Such a row was taken to have no bounds at all, though an upsert never changes a key.

**Fix.** It keeps the bounds of the key's columns.

**Test.** `test_a_row_that_an_upsert_is_laid_over_keeps_its_key`.

**Cost.** None.
