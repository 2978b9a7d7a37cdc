# An adopted table's keys read another table's files

**Found by** an independent test of grants and lent keys, run by a model.

**Showed.** The keys of a table of six adopted files read a hidden table's file beside them. For files in `eu/` and `us/` they read `hr/`, which the catalog was not allowed to read.

**Cause.** A policy has room for about ten names, so a table of over four files got a pattern.

**Fix.** Keys name each file, or are not lent. A pattern is used only for a source that the operator has given in `--lend-folders`, and that `--allow-imports` covers whole.

**Test.** `test_keys_name_each_imported_file_and_none_outside_the_allowed_places`, `test_keys_reach_an_adopted_tables_own_files_and_no_neighbour`.

**Cost.** Every user's load of an adopted table of over about ten files is refused, where all were served, until it is compacted or its folder is given. The refusal names both ways. Shared tokens are not affected.

**Tried.** On paper: listing the folders at each loan, and patterns that follow the shape of the files' names. Neither is sound. A listing may lag, and keys last an hour, in which another table's file can be put there. A set of keys for each few files fails since Iceberg's Java library renews exactly one.
