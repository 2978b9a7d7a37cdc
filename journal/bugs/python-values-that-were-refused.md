# Some ordinary values of Python's and pandas' were refused

**Found by** an independent test of the clients, run by a model.

**Showed.** An integer over 2^63 that was nested or in no list; a dict of Series whose equal indexes differed in type; a struct's text that was NaN in every row of a frame; and a list of instants that `to_pandas()` had given.

**Cause.** pyarrow takes integers for signed ones and NaNs for floats, and drops the zone of a time in a list. pandas holds indexes of some types to differ.

**Fix.** After an overflow, each part that has such an integer is made unsigned. Indexes are compared by their values. A frame's NaN is null where the table's column holds no number. `to_pandas()` gives nested instants as Python's own.

**Test.** `python/tests/api/test_python_values.py`.

**Cost.** A look at a frame's nested objects, if their column holds anything but numbers.
