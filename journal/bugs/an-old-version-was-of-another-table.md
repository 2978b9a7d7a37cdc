# In a transaction, an old version could be of another table

**Found by** an independent test of SQL beside renames, run by a model.

**Showed.** After a swap of names, `INSERT OVERWRITE a SELECT * FROM a VERSION AS OF 1` filled one table from the other.

**Cause.** A name with a version was looked up in the lake, whatever the statement's scope.

**Fix.** It is looked up in the transaction or the snapshot.

**Test.** `python/tests/sql/test_swapped_names.py`.

**Cost.** None.
