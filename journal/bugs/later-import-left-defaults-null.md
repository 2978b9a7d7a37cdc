# A later import left older rows without Spark's default

**Found by** an independent test of moving data in, run by a model.

**Showed.** Spark added a column with a default, and `only_new` took its next file. The older rows were null where Spark read the default.

**Cause.** Only the files of one call were held against each other.

**Fix.** They are also held against the folder's other files and those that any retained version of the table imported. The first file that tells of a default is refused until the older rows have been updated.

**Test.** `test_a_later_import_leaves_no_older_row_without_its_default` and `test_listed_files_count_for_a_default_after_a_compaction`. Their files are made in Spark's form, and not by Spark.

**Cost.** The earlier files' footers are read again if a file of Spark's lacks a column of the table, or gives a default to one that has nulls. If they tell of no default, the retained log is read too.

**Left.** Until a file tells of the default, only Spark's metastore knows it. A file that was compacted away is not seen once it is deleted, or once it has left the history and is not in the folder. To refuse whenever a file is unseen would stop all later imports into a column that has true nulls, so a fix needs a record in the table.

**Tried.** A refusal whenever the log shows that the column was added after the last import also stopped tables whose older rows had been updated or deleted, if they had one true null. It was undone. That refusal is back with a flag, since [what cannot be proved needs the user's word](../no-proof-no-trust.md).
