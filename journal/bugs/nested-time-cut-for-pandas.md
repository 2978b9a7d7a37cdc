# `to_pandas` cut a nested time's nanoseconds

**Found by** an independent test of the fix of nested NaNs, run by a model.

**Showed.** Beside a null number, a `time64[ns]` in a struct lost its last digits, and an upsert of the frame stored that.

**Cause.** Such a column is now converted to Python's values, whose `time` has none.

**Fix.** That conversion fails if it would cut one, as pyarrow's own does.

**Test.** `test_pandas_is_given_no_time_that_was_cut`.

**Cost.** None.
