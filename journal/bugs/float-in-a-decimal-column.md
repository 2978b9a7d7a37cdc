# A float gained digits in a decimal column

**Showed.** 1365940.13, appended to a `DECIMAL(38, 10)`, came back as 1365940.1299999998, and 4346122687.64 in a `DECIMAL(20, 8)` as 4346122687.64000064.
A condition on the number that was given then missed its row, and an upsert by such a float doubled a key that had been given as a decimal.

**Cause.** Arrow multiplies the float by a power of ten, in floats, which makes up every digit after the sixteenth. The check that a cast loses nothing passed, since such a decimal still rounds to the float.

**Fix.** A float whose decimal has over 14 digits goes through text (`to_decimals` in `conform.rs`). A fraction has the digits that Python prints, and a whole number is exact.
One conversion serves rows, keys, values of `update`, SQL's casts and what its statements store, at any depth. A float with more places than its column, which only SQL takes, is rounded as in DuckDB.

**Test.** `test_values_as_given.py`: `a_float_gains_no_digits_in_a_decimal_column`, `a_float_names_the_same_decimal_key_in_sql_and_in_rows`, `a_float_that_was_stored_is_found_by_its_cast`, `a_nan_that_is_not_stored_in_a_decimal_column_is_no_obstacle`.
`test_sql_answers.py`, against DuckDB: `a_float_is_cast_to_a_long_decimal_as_duckdb_casts_its_text`, `a_value_is_rounded_to_its_column`.
Of 20,000 random floats and types, about 3,400 were stored with other digits before, and none now. Over 500 that fit had been refused, and are now taken.

**Cost.** The last digits of such a cast are no longer DuckDB's. That is a new entry among the differences that promise 77 allows, and is the price of promise 51.
Each such float is printed and parsed. A float one beyond its column's range, such as 100.0 in a `DECIMAL(38, 36)`, was stored as 99.9999999999999977… and is now refused.
A decimal key that was stored with made-up digits keeps them, so the same float no longer finds it.

**Tried.** Twice SQL was left with DuckDB's digits, and each time one float named two keys. With all of SQL so, a key that `INSERT` had stored was doubled by an upsert, and missed by a delete.
With only casts so, a merge that cast the float in its `ON` added the key at every run.
One version rounded a long tie to the even digit, and refused a NaN that lay under a null list, or in a row that `OFFSET` had passed over.
