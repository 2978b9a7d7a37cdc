# A spent iterator passed for no rows as a column, as staged rows, and in a retried transaction

**Showed.** `overwrite({"id": generator})` emptied the table when it was called again. After a conflict at its commit, a transaction's retry with the same `map` of frames, or the same generator of staged rows, was saved without them. And `append([{}, {}])` saved no row.

**Cause.** [The check of spent sources](A43-spent-reader.md) looked only at the rows as a whole, and knew a failure only if the write itself raised it. A list of rows with no column lost its length.

**Fix.** Columns and staged rows pass the same check, and their iterators count as spent once taken. An iterator that a transaction or `stage` has taken is refused from then on, [unless it is a queue](empty-queue-taken-for-spent.md).
At first only an abort or a refusal marked it, which missed a transaction that was just left, and rows that were staged again.

**Test.** `test_a_column_that_a_write_has_taken_is_refused` and the three after it, and `test_an_iterator_is_not_saved_as_no_rows_after_a_try_that_was_left`.

**Cost.** Such an iterator is held until the first write after its owner has let go of it.
