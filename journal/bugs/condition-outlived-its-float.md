# A condition on a float missed a row that widened its column

**Found by** an independent test of transactions, run by a model.

**Showed.** A serializable read, or an overwrite with no rows, of `rate = 0.1` on a `float32` was saved beside a write that widened the column and stored 0.1.

**Cause.** The filter held the number as rounded to `float32`. Only a write that added rows minded a widening.

**Fix.** The premise lists each `float32` that a read or a range compares. For a table that is only read, the basis lists them. A committer of an earlier release ignores that second list.

**Test.** `test_a_condition_on_a_float_minds_that_it_is_widened`.
