# `to_pandas` rounded long integers beside a null

**Showed.** 9007199254740993 came out as 9007199254740992.0, and `overwrite` stored that.

**Cause.** pyarrow gives pandas floats for integers with nulls.

**Fix.** If that would round one, at any depth, such columns hold Python's integers. Other frames are as they were.
At first that missed the nulls that lie under a null list of a fixed size.

**Test.** `test_a_pandas_frame_keeps_long_integers_beside_nulls`, `test_a_pandas_frame_keeps_long_integers_beside_a_null_list`.

**Cost.** One pass over each column of integers that has nulls.
