# A Delta column was null in files that spell it with other accented capitals

**Found by** an independent test of moving in, run by a model.

**Showed.** Spark reads `état` from a file that has `ÉTAT`, and the adopted table had null.

**Cause.** The format ignores the case of ASCII letters only.

**Fix.** Such a file is refused. To fold every letter would have changed the format, and older readers would still have given null.

**Test.** `test_a_delta_column_in_other_accented_capitals_does_not_become_null`.
