# A frame's nested NaN became null, and other nested values failed

**Found by** an independent test of recent fixes, run by a model.

**Showed.** A handle that knew a column as a list of text stored null for NaN, once it was a list of floats. A nested `memoryview` raised `AttributeError`. `to_pandas()` overflowed on the last day of 9999 in a list with a zone.

**Cause.** Every nested value was rebuilt in Python, by the handle's own schema. Python's times end with the year 9999.

**Fix.** Values are rebuilt only if a part that takes no number has NaNs and nothing else, and then by the latest schema. `to_pandas()` gives NumPy's times where Python's overflow.

**Test.** The last three in `python/tests/api/test_python_values.py`.

**Cost.** The write of such a frame first reads the table's latest version.
