# A pandas file that pyarrow had sorted got the wrong ids

**Found by** an independent test of the clients, run by a model.

**Showed.** The command paired the ids 101 to 103 with the rows in their new order, and `upsert` then overwrote other keys.

**Cause.** pandas notes an index of evenly spaced numbers only in the metadata, which pyarrow keeps through a sort. pandas saves through pyarrow, so nothing tells such a file from a sound one.

**Fix.** The command refuses a file of several rows with such an index, as `import` and `adopt` do, unless `--trust-pandas-index` says that it is in its first order.

**Test.** `test_a_sorted_file_gets_no_wrong_ids`.

**Cost.** A sound file needs that option, or to be saved with `index=True`.
