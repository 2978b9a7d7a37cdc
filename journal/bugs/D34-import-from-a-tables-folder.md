# A purge deleted files that another table had imported from its folder

**Showed.** Files put under `tables/<id>/export/` could be imported, and went when that table was purged.

**Cause.** Import refused three folders within a table's, and a purge empties them all.

**Fix.** Import refuses everything under a table's folder, in any lake.

**Test.** `test_nothing_is_imported_from_a_folder_that_a_purge_would_empty`.

**Cost.** None.
