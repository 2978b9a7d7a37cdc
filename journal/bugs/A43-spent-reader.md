# An overwrite with a spent reader emptied the table

**Open.** In part: an Arrow reader of another library, or an iterator of the caller's own class, that was read to its end elsewhere still empties a table, which `restore` undoes. `test_a_reader_that_was_spent_elsewhere_empties_no_table` is expected to fail.

**Showed.** `overwrite(reader)` after `reader.read_all()`. A retry after an error, with the same iterator, likewise saved only the rows that were left.

**Cause.** A source that has been read looks like one with fewer rows.

**Fix.** `_spent.py` asks each source whatever it can tell.

- Every write refuses a generator that has ended (pyarrow's `iter_batches` and a dataset's `to_batches` are generators too), a `to_batches()` reader that was read to its end, and any generator or one-time Arrow stream that a write has taken before.
- After a write has failed, its iterator is refused too, if it is one of Python's own or pandas' reader of a text file.
- An overwrite refuses a `to_batches()` reader that has given any batch. It also refuses a source that gives nothing and shows that it was used: Python's own iterators, pandas' reader, an IPC stream, or a new generator, `map` or `filter` round one that shows it.

An unused source with no rows still empties the table.

**Test.** `python/tests/test_sources.py`: `test_a_source_that_is_spent_is_refused`, `test_a_source_that_was_spent_elsewhere_empties_no_table_and_an_empty_one_does`, `test_no_retry_saves_what_a_failed_write_left_of_an_iterator`.

**Cost.** The iterator of a failed write is held until the first write after its owner has let go of it.

**No fix is possible.** Take `full.to_reader()` after `read_all()`, and `empty.to_reader()` untouched. The first must be refused, and the second must empty the table. Arrow's stream has four calls, for its schema, its next batch,
its last error and its release, and both answer each alike. pyarrow's object has no other state to show, and cannot be pickled. The readers of DuckDB, of pyarrow's CSV and of Polars' `collect_batches` were tried too: spent or empty,
each gives its schema and no batch. The reading was done before any code of ours ran, on an object that we did not make, so nothing that we write or serve can make them differ.

**Tried.** Refusing every such reader that gives no batch would close it. But a query of DuckDB's that finds nothing is such a reader, and a job that overwrites a day with it would then fail on each empty day.
Having our own reader fail when it is pulled past its end does not help where another wraps it: pyarrow lets go of a source that has ended, and never pulls it again.
