# A Python integer over 2^63 was refused for `uint64`

**Found by** an independent test of ordinary input, run by a model.

**Showed.** A list of rows with such a value could not be read as Arrow.

**Cause.** pyarrow takes Python's integers for signed ones.

**Fix.** After an overflow, a column of such integers is made unsigned. [So are nested ones](python-values-that-were-refused.md).

**Test.** `test_a_list_of_rows_may_hold_any_unsigned_integer`.

**Cost.** None.
