# Transactional Hive tables brought back overwritten rows

**Found by** an independent test of moving in, run by a model.

**Showed.** `adopt` took both `delta_1_1` and `base_2`, as Impala names them, and `import` took Hive's own too. The folders were made in their form, and not by them.

**Cause.** Only `adopt` had the rule, and it wanted seven digits.

**Fix.** Folders and lists of files share the rule, in `import/paths.rs`, for numbers of any length.

**Test.** `test_a_transactional_table_is_refused`.

**Cost.** An ordinary subfolder with a name such as `base_2027` must be renamed, or imported by itself.
