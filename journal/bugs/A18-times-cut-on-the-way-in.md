# Times were cut by a pandas column's first value, and by import

**Showed.** Ten o'clock was saved as midnight after a date. An import cut milliseconds to seconds, and dropped the nanoseconds of 96-bit times.

**Cause.** pyarrow makes a column's values like its first, and only flat lists were checked. Parquet has no seconds, so import let milliseconds pass for them. 96-bit times are read as microseconds.

**Fix.** Python values are checked beside their array at every depth, in lists, frames and indexes. A reader fails at a timestamp that its column's unit would cut, and import reads every row. Import looks at 96-bit values and refuses nanoseconds; the command's `append` and `create --from` keep them.

**Test.** `python/tests/test_values_as_given.py`: the tests of the first in a column, of whole milliseconds, and of 96-bit times.

**Cost.** An import reads its 96-bit columns twice. Columns of Python times and floats get one more pass in Python.
