# A NaN within a list of a pandas frame was stored as null

**Found by** an independent test of queries, run by a model.

**Showed.** `t.upsert(t.scan().to_pandas())` turned `[1.0, NaN]` into `[1.0, null]`. So it was in maps and structs.

**Cause.** pyarrow takes NaN for null at any depth of a pandas column, and on the way out makes NaN of a null in a list of numbers.

**Fix.** NaN stands for null only as a whole cell, or among values that are no numbers. `to_pandas` gives Python's lists, with None, for a column that has such nulls.

**Test.** `python/tests/api/test_nested_nans.py`.

**Cost.** A nested column with a NaN or a null among its numbers is converted value by value in Python.
