# `restore` gave an adopted table nulls, or another column's values

**Found by** an independent test of moving in, run by a model.

**Showed.** An Iceberg source with files that have no ids renamed `town` and added a new one. After a catch-up, `restore(1)` gave only nulls in it. `changes` across a swap of the name mapping gave old rows the other column's values.

**Cause.** Both read the files by the latest entries in `adoption.fields`.

**Fix.** A restore brings back its version's entries, and makes a revision if only those differ. `changes` reads each row by the entries of its own version.

**Test.** `test_a_restore_finds_columns_as_its_version_did` and `test_changes_find_columns_as_each_version_did`.
