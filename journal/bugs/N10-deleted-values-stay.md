# Deleted rows and dropped columns could stay in the bucket for ever

**Showed.** With a maintainer running, one deleted row of a large file was still in the bucket long after the table's retention. So were all the values of a dropped column, even after a full compaction.

**Cause.** A file was rewritten only when a fifth of its rows were dead, or it was small. Nothing looked for dropped fields.

**Fix.** Any compaction also rewrites a file that holds a dead row or a dropped field once the file is four weeks old, or as old as the longer of retention and grace if that is less. A full one does so at any age.
It goes by the age of the file and not of the delete, which no manifest records. That needs no new state, and rewrites no file twice in that time.
A table of over 4,096 files is listed for this 16 times in that period. Imported files are left, since nothing deletes them.

**Test.** `a_maintainer_erases_deleted_values_by_itself`, `a_default_compaction_rewrites_a_file_for_one_deleted_row_once_it_is_old`.

**Cost.** A table with deletes or upserts all over it is rewritten whole every four weeks, and each copy stays for the retention: with the default of 62 days, two or three more copies. An age of one week would have made that nine. A dropped column has its files rewritten once.
