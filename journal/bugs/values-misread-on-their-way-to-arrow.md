# Some of NumPy's and Polars' values were stored as others

**Showed.** In a NumPy array of bytes or text, each value ended at its first zero byte, so two digests became one key. A Polars column of Python objects, such as UUIDs, was stored as their addresses in memory.
A large `uint64` beside a float became -1, `True` beside integers 1, and a masked value in a list its hidden number. Times in units of 10 s lost the factor, and pandas' year 12000 became 1972.
A map that was given as `[{"value": ..., "key": ...}]` had the two swapped. In a JSON file, the bytes `abc` became `ab0c`.

**Cause.** pyarrow and Polars convert them so, and say nothing. The swap was ours: a map's halves went by position.

**Fix.** Each value of NumPy's or pandas' is held against what pyarrow made of it, and refused if they differ. Arrays of bytes and text, also in a pandas series, go through Python's own. Polars' objects are refused. A map's halves go by name, if they have those names. Hex digits must come in pairs.

**Test.** `test_what_would_reach_arrow_as_another_value_is_refused`, `test_values_in_other_forms_are_kept`, `test_bytes_in_json_are_pairs_of_hex_digits`.

**Cost.** One look at the type of each Python value, where only floats and times had one. Arrow data and typed columns of numbers cost nothing.
