# A repair left versions whose files were gone

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A log lost the records of a vacuum. `repair` succeeded, and a restore of a version that had expired left the table unreadable. If a compaction was lost too, the latest version lacked its files, and the next vacuum deleted the only copy of their rows.

**Cause.** A repair looked only at logs. The lost fence had been all that kept readers from those versions.

**Fix.** `repair/files.rs` looks for the files of every retained version and pin. It expires again what any vacuum would. Anything more must be given up by name, and the refusal lists the files that the log does not know. If a table's log is whole and its latest version lacks a file, the repair only says to put that back: a backup would follow its removal, and lose the last copy.

**Test.** `test_versions_whose_files_are_gone_expire_again` and `test_a_repair_names_the_only_copy_of_rows_that_a_lost_compaction_moved`.

**Cost.** A repair lists each table's data files, holds their keys in memory, and reads the retained commits once more.
