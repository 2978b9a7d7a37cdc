# A JSON row that gave a name twice kept its last value

**Found by** an independent test of what the documents admitted, run by a model.

**Showed.** `{"kg": 5, "kg": 7}` stored 7, where a CSV file with a repeated column is refused.

**Cause.** Arrow's reader overwrites the earlier value.

**Fix.** The command refuses an object that repeats a name, at any depth and in any spelling.

**Test.** `test_a_json_row_that_gives_a_column_twice_is_refused`.

**Cost.** A set of names for each object.
