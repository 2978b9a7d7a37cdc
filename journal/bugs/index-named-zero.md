# A pandas index named 0 was not saved

**Showed.** After `set_index(0)`, or `read_csv(header=None, index_col=0)`, a write left that column null and succeeded. An index named 1 was saved.

**Cause.** A name that is false was taken for none.

**Fix.** Only `None` and the empty text are no name. At first that refused `set_index(0, drop=False)`, which had been saved whole. Such an index is left out again if it only repeats its column.

**Test.** `test_an_index_is_data_though_its_name_is_zero`, and the one after it.

**Cost.** A table with no column `0` now refuses such a frame, as it does any other named index that it cannot hold. `reset_index(drop=True)` leaves it out.
