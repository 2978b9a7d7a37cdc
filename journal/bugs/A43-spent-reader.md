# An overwrite with a spent reader emptied the table

**Showed.** `overwrite(reader)` after `reader.read_all()`. A retry after an error, with the same iterator, likewise saved only the rows that were left.

**Cause.** A source that has been read looks like one with fewer rows. Arrow's stream answers all four of its calls alike whether it is spent or empty.

**Fix.** An overwrite whose stream or iterator gives no rows needs `allow_empty`. The rule is in Rust's `Rows`. Frames in memory, scans and SQL's queries cannot be spent, and need nothing.
Python also records the sources that a write has taken, and refuses them afterwards.

**Tried.** Python once asked each source whether it had been read, through the garbage collector and the locals of generators. That missed other libraries' readers, and [refused fresh ones](fresh-sources-called-spent.md).

**Test.** `test_a_stream_with_no_rows_overwrites_only_with_allow_empty`, `test_a_source_that_was_spent_elsewhere_empties_no_table_and_an_empty_one_does`, `test_no_retry_saves_what_a_failed_write_left_of_an_iterator`.

**Cost.** A job whose stream may rightly be empty must say so. One of Python's own iterators is held until the first write after its owner has let go of it.
