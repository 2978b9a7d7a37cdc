# A restore beside a change of columns mislabelled its copies

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** After a racing widening, PyIceberg lost a row to a filter. After a racing drop, no compaction erased the values of the dropped column.

**Cause.** Each copy got the table's latest revision, though it had the fields of the restored version. Others tell a file's fields by its revision.

**Fix.** A copy bears the revision whose fields it has. If the fields have changed by the next look at the table, the restore copies again with the new ones. Refusing it would have been simpler, but a restore has always outlasted a change of columns.

**Test.** `test_a_restores_copies_have_the_columns_of_their_revision`.

**Cost.** Such a restore copies twice.
