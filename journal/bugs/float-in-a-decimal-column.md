# A float gained digits in a decimal column

**Showed.** 1365940.13, appended to a `DECIMAL(38, 10)`, came back as 1365940.1299999998, and 4346122687.64 in a `DECIMAL(20, 8)` as 4346122687.64000064.
A condition on the number that was given then missed its row, and an upsert by such a float doubled a key that had been given as a decimal.

**Cause.** Arrow multiplies the float by a power of ten, in floats, which makes up every digit after the sixteenth. The check that a cast loses nothing passed, since such a decimal still rounds to the float.

**Fix.** The float goes through text (`conform.rs`). A fraction has the digits that Python prints, and a whole number is exact. This holds for rows, keys and values of `update`, at any depth.
SQL's casts, and so its `INSERT` and `SET` of a float, are as they were: they give DuckDB's answer, which has the same made-up digits.

**Test.** `test_values_as_given.py`: `a_float_gains_no_digits_in_a_decimal_column`.
Of 20,000 random floats and types, about 3,400 were stored with other digits before, and none now. Over 500 that fit had been refused, and are now taken.

**Cost.** Each such float is printed and parsed. A float one beyond its column's range, such as 100.0 in a `DECIMAL(38, 36)`, was stored as 99.9999999999999977… and is now refused.
A decimal key that was stored with made-up digits keeps them, so the same float no longer finds it.
