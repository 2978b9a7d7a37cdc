# Sources that had never been read were refused as spent

**Showed.** With pyarrow 16, every write refused a dataset's new `to_batches()`. And `overwrite` refused a generator with no rows if it merely held another that had begun, such as a counter.

**Cause.** Both came with the fix of [A43](A43-spent-reader.md). It took a generator with no frame for one that has ended, and older Cython gives none to some that have not begun. And it took any begun generator for the reason that nothing came.

**Fix.** Neither is looked at any more.

**Test.** `test_sources.py`: `test_a_generator_that_never_shows_a_frame_is_not_taken_for_one_that_has_ended`, `test_an_empty_source_empties_a_table_though_it_holds_a_generator_that_has_begun`.

**Cost.** None.
