# A dict's Series were paired by position, and a set in any order

**Found by** an independent test of the clients, run by a model.

**Showed.** `{"id": frame.id, "kg": frame.sort_values("kg").kg}` gave rows each other's values.

**Cause.** pyarrow ignores a Series' index, and takes any iterable.

**Fix.** Series with different indexes are refused, and so is a set beside other columns.

**Test.** `test_columns_that_disagree_on_an_order_are_refused`.

**Cost.** A comparison of the indexes.
