# An overwrite with a spent reader emptied the table

**Open.** In part: another library's reader or a plain iterator that was spent elsewhere still empties a table, which `restore` undoes. `test_a_source_that_was_spent_elsewhere_empties_no_table` is expected to fail.

**Showed.** `overwrite(reader)` after `reader.read_all()`. A retry after an error, with the same generator, likewise saved only the rows that were left.

**Cause.** A source that has been read looks like one with fewer rows.

**Fix.** Every write refuses a generator that has ended, a `to_batches()` reader that was read to its end, and any generator or pyarrow reader that a write has taken before, in a list too. An overwrite also refuses a `to_batches()` reader that has given any batch. Another library's reader that was drained elsewhere, a plain iterator, or a new wrapper round a spent source cannot be told from an empty one.

**Test.** `python/tests/test_sources.py`: `test_a_source_that_is_spent_is_refused`, `test_a_write_that_failed_is_not_made_again_with_what_is_left_of_its_source`.

**Cost.** None.

**Tried.** Refusing every overwrite with no batches was rejected: an empty result must still empty a table.
