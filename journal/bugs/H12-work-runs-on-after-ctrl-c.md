# After Ctrl-C a join runs on, and a stream that another library pulls does not stop

**Showed.** The next query hung, as the join held every thread. pyarrow, DuckDB and Polars could not be interrupted at all.

**Cause.** Dropping a task ends it only when it waits, and a join that gives no rows never does. An exported stream waited with no look at signals.

**Fix.** Dropping a query's stream sets a flag, which scans, joins and joins' conditions look at (`sql/src/running.rs`). Batches are computed off the
caller's thread. An exported stream runs Python's handlers if the main thread pulls it. A library's own thread never takes the GIL: it reads a count
of presses, which a handler in front of Python's keeps (`python/src/interrupt.rs`).

**Test.** `test_interrupts.py`.

**Cost.** One hand-over between threads for each batch of a result. Arrow's streams carry only text, so the library may raise its own error just
before the `KeyboardInterrupt`.
