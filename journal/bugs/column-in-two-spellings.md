# A column in two spellings became two half-empty columns

**Found by** an independent test of moving in, run by a model.

**Showed.** With `Amount` in one file and `amount` in another, a sum was 20 where DuckDB gives 120.

**Cause.** The files' columns were united by their exact names.

**Fix.** `foreign::check_spellings` refuses a file that has a known field only in other capitals, at any depth. `adopt`, `import` and the command's `--merge-schema` share it. One file may still have both names.

**Test.** `test_two_spellings_do_not_become_two_columns`.
